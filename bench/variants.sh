#!/usr/bin/env bash
# Runs withdrawals at 8, 32 and 256 clients for each variant: transactions/s, and the ms of the first SELECT and COMMIT.
hexad=${HEXAD_BINARY:-build/release/hexad}
directory=${DATA:-/var/tmp}/variant
cat >"$directory.sql" <<'SQL'
\set payer random(1, 100000)
\set payee random(1, 100000)
\set id random(1, 9000000000000000000)
SELECT balance FROM wallets WHERE id = :payee;
BEGIN;
SELECT balance FROM wallets WHERE id = :payer FOR UPDATE;
UPDATE wallets SET balance = balance - 1 WHERE id = :payer RETURNING balance;
INSERT INTO withdrawals VALUES (:id, :payer, 1) RETURNING id;
COMMIT;
SQL
measure() {
  psql -qX "$1" -c "CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL)" \
    -c "CREATE TABLE withdrawals (id bigint PRIMARY KEY, wallet_id int NOT NULL, amount bigint NOT NULL)"
  seq 100000 | sed 's/$/\t0/' | psql -qX "$1" -c "COPY wallets FROM STDIN"
  pgbench -n -M prepared -c 8 -j 8 -T 1 -f "$directory.sql" "$1" >/dev/null
  for count in 8 32 256; do
    pgbench -n -M prepared -c $count -j 8 -T 2 -r -f "$directory.sql" "$1" |
      awk '/^tps/ {rate = $3} /payee;|COMMIT/ {times = times " " $1} END {printf " | %d%s", rate, times}'
  done
  [[ $(psql -AtX "$1" -c "SELECT -sum(balance) FROM wallets") == $(psql -AtX "$1" -c "SELECT sum(amount) FROM withdrawals") ]] || printf WRONG
  echo
}
for variant in "$@"; do
  printf %s "$variant"
  if [[ $variant == pg ]]; then
    measure "$(bench/postgres_peer.sh start "$directory" 14300)"
    bench/postgres_peer.sh stop "$directory"
  else
    IFS=, read -r HX HI HB flags <<<"$variant"
    export HX HI HB
    # shellcheck disable=SC2086
    $hexad local up --dir "$directory" --base-port 14000 $flags >/dev/null 2>&1
    measure "$($hexad local dsn --dir "$directory" --server server-a1)"
    $hexad local down --dir "$directory" >/dev/null 2>&1
  fi
  rm -rf "$directory"
done
