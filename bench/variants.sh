#!/usr/bin/env bash
# Usage: variants.sh PART
s() { python3 bench/stages.py /var/tmp/variant 14000 "$@"; }
export HEXAD_BINARY=$PWD/build/release/hexad
f=fill=16
all=$f,yield=1,pw=1000,pn=500,ps=1000,soc=1
bench() { echo "scripts/bench $* --duration 2 --scale 0.3 --no-peer 2>/dev/null | tail -n +2 | tr -s ' ' | cut -c1-70"; }
cpu() { echo "(top -H -b -d1 -n$1 -w200 | bench/busiest.awk) &"; }
case $1 in
  1) lscpu | grep -E 'family|Thread' | xargs; uname -r
     s 8,32 pg up timers=1 yield=0 yield=1 pw=1000 pn=500 ps=1000 soc=1 batches=4 lazy=4000 pl=1 pl=3 util=30 norounds=1 yield=0 ;;
  2) s 8,32 up,$f $f,timers=1 $f $f,yield=1 $f,pool=1 $f,lazy=4000 $f,soc=1 $f,batches=4 $f,batches=8 $f,pi=100 $all,timers=1 $f pg | sed "s/$all/all/;s/$f/f/" ;;
  3) s 8,32 up,$f $all $all,lazy=4000 $all,pl=1 $all,pl=2 $all,pl=3 $all,batches=4 $all,util=30 $all,pi=100 $all,pn=0 $all,pw=0 $all,ps=0 $all,yield=0 $all,soc=0 $all,lazy=4000,pl=3,batches=4,util=30,timers=1 $all,lazy=4000,batches=4 | sed "s/$all/all/" ;;
  4) (s 8,32,256 up,$f $f,timers=1 $all $f,yield=1 $all,lazy=4000 $all,pi=200 $all,util=30 $f,norounds=1 up,$f:--log-nodes $f $all pg) | sed "s/$all/all/;s/$f/f/" ;;
  5) s 8 "sh:$(bench locking)" "sh:$(bench locking --set proxy.max_spin_duration=50us)" "sh,yield=1,pace=1:$(bench locking --set proxy.max_spin_duration=50us)" ;;
  6) s 8 "sh:$(cpu 20) $(bench deferred)" "sh:$(cpu 14) $(bench applications --workload sysbench-rw)" "sh,norounds=1:$(bench applications --workload sysbench-rw)" ;;
esac
