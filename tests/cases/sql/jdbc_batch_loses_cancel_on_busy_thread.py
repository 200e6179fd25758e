#!/usr/bin/python3
"""Statement.cancel must end a JDBC batch while large INSERTs occupy the session's thread.

The driver sends no cancel request during the Parse, Describe and Sync that precede the batch. So each attempt calls
cancel once, when the driver waits for the batch's own results.

Usage: jdbc_batch_loses_cancel_on_busy_thread.py BINARY [control]. The control omits the large INSERTs.
"""
import subprocess
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SOURCE = """
import java.sql.*;
public class CancelBatch {
  static boolean isReadingBatchResults(Thread thread) {
    String stack = java.util.Arrays.toString(thread.getStackTrace());
    return stack.contains(".flushIfDeadlockRisk(") && stack.contains(".processResults(");
  }
  public static void main(String[] arguments) throws Exception {
    Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2]);
    connection.createStatement().execute("SET lock_timeout = 1000");
    for (int attempt = 0; attempt < 25; attempt++) {
      PreparedStatement batch = connection.prepareStatement("UPDATE accounts SET balance = balance + 1 WHERE id = ?");
      for (int index = 0; index < 300; index++) { batch.setInt(1, 1); batch.addBatch(); }
      Thread.sleep(100);
      Thread batchThread = Thread.currentThread();
      Thread canceller = new Thread(() -> {
        try {
          Thread.sleep(80);
          while (!isReadingBatchResults(batchThread)) Thread.sleep(1);
          batch.cancel();
        } catch (Exception error) { System.exit(2); }
      });
      canceller.start();
      try { batch.executeBatch(); } catch (SQLException error) {
        if (attempt > 0) System.out.println(error.getSQLState());  // Attempt 0 loads the driver's classes.
      }
      canceller.join();
    }
  }
}
"""


def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    holder, *loaders = [cluster.open_connection() for _ in range(3)]
    holder.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE imports (id int); "
                     "INSERT INTO accounts VALUES (1, 0)")
    holder.run_query("BEGIN; SELECT * FROM accounts FOR UPDATE")
    options = conninfo_to_dict(cluster.format_dsn())
    source_path = Path(cluster.directory) / "CancelBatch.java"
    source_path.write_text(SOURCE)
    url = f"jdbc:postgresql://{options['host']}:{options['port']}/hexad?sslmode=require"
    with subprocess.Popen(["timeout", "80", "java", "-Xmx128m", "-cp", "/usr/share/java/postgresql.jar", source_path,
                           url, options["user"], options["password"]], stdout=subprocess.PIPE, text=True) as client:
        row_count = 100_000
        while not is_control and client.poll() is None:
            row_count += 1
            values = ",".join(["(1)"] * row_count)
            loaders[row_count % 2].run_query(f"BEGIN; INSERT INTO imports VALUES {values}; ROLLBACK")
        sqlstates = client.communicate()[0].split()
    if client.returncode:
        raise RuntimeError(f"java exited with {client.returncode}")
    if set(sqlstates) != {"57014"}:
        raise Fault("57014 for every batch", f"55P03 for {sqlstates.count('55P03')} of {len(sqlstates)}")


run_case(check_cancellation, settings=SETTINGS)
