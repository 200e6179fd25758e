#!/usr/bin/awk -f
# Prints the threads, by name, of the sample of top in which the session threads were busiest.
function flush_sample() {
  if (sum["session"] > best) { best = sum["session"]; text = ""; for (t in sum) if (sum[t] > 25) text = text sprintf("%s=%dx%d ", t, sum[t] / count[t], count[t]) }
  delete sum; delete count
}
/^top/ { flush_sample() }
$1 + 0 > 0 && $9 + 0 > 5 { name = $12; sub(/-[0-9]+$/, "", name); sum[name] += $9; count[name]++ }
END { flush_sample(); print text }
