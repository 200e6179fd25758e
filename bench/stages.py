"""Usage: stages.py DIRECTORY BASE_PORT CLIENT_COUNTS VARIANT...

Runs withdrawals for each variant, such as yield=1,lazy=4000. `pg` is the peer, and `up:FLAGS` starts a new cluster.
Prints transactions/s and the microseconds of the first SELECT, BEGIN and COMMIT; with timers=1, also of each stage.
"""
import mmap, os, re, shutil, subprocess, sys

KNOBS = "yield pw pn batches lazy pi pl util fill pool soc ps timers norounds pace".split()
STAGES = "exec round ptrip psend preply wake commit seal quorum frame nodeq wal send".split()
SCRIPT = r"""\set payer random(1, 100000)
\set payee random(1, 100000)
\set id random(1, 9000000000000000000)
SELECT balance FROM wallets WHERE id = :payee;
BEGIN;
SELECT balance FROM wallets WHERE id = :payer FOR UPDATE;
UPDATE wallets SET balance = balance - 1 WHERE id = :payer RETURNING balance;
INSERT INTO withdrawals VALUES (:id, :payer, 1) RETURNING id;
COMMIT;
"""
directory, port, counts, *variants = sys.argv[1:]
hexad = os.environ.get("HEXAD_BINARY", "build/release/hexad")
os.environ["HEXAD_STAGES"] = directory + ".stages"
with open(directory + ".stages", "w+b") as file:
    file.truncate(4096)
    table = memoryview(mmap.mmap(file.fileno(), 4096)).cast("q")


def run(*arguments, stdin=None):
    return subprocess.run(arguments, input=stdin, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.strip()


def load(dsn):
    run("psql", dsn, "-c", "CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL)", "-c",
        "CREATE TABLE withdrawals (id bigint PRIMARY KEY, wallet_id int NOT NULL, amount bigint NOT NULL)")
    run("psql", dsn, "-c", "COPY wallets FROM STDIN", stdin="".join(f"{i}\t0\n" for i in range(1, 100001)))
    run("pgbench", "-n", "-Mprepared", "-c8", "-j8", "-T2", "-f-", dsn, stdin=SCRIPT)


def measure(name, dsn):
    line = name
    for count in counts.split(","):
        for index in range(64, 512):
            table[index] = 0
        output = run("pgbench", "-n", "-Mprepared", "-c", count, "-j8", "-T2", "-r", "-f-", dsn, stdin=SCRIPT)
        times = re.findall(r"([\d.]+) +\d+ +(?:SELECT.*payee|BEGIN|COMMIT)", output)
        line += "|" + " ".join(re.findall(r"tps = (\d+)", output) + [f"{float(time) * 1000:.0f}" for time in times])
        if table[KNOBS.index("timers")]:
            for index, stage in enumerate(STAGES):
                total = max(table[64 + 8 * index], 1)
                line += f" {stage}={table[65 + 8 * index] // total // 1000}" + (f"x{total // 2}" if stage in ("ptrip", "seal", "wal") else "")
    print(line, flush=True)


def stop():
    if os.path.exists(directory):
        run(hexad, "local", "down", "--dir", directory)
        shutil.rmtree(directory)


try:
    for variant in variants:
        name, _, flags = variant.partition(":")
        for index in range(64):
            table[index] = 0
        for setting in name.split(","):
            if "=" in setting:
                table[KNOBS.index(setting.split("=")[0])] = int(setting.split("=")[1])
        if name == "pg":
            stop()
            dsn = run("bench/postgres_peer.sh", "start", directory, str(int(port) + 300))
            load(dsn)
            measure(name, dsn)
            run("bench/postgres_peer.sh", "stop", directory)
            shutil.rmtree(directory)
        elif name.startswith("sh"):
            stop()
            print(name, run("bash", "-c", flags), flush=True)
        elif name.startswith("up"):
            stop()
            run(hexad, "local", "up", "--dir", directory, "--base-port", port, *flags.split())
            load(dsn := run(hexad, "local", "dsn", "--dir", directory, "--server", "server-a1"))
            print(variant)
        else:
            measure(name, dsn)
finally:
    stop()
