import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.Arrays;
import java.util.TimeZone;
import java.util.UUID;

/** Exercises the PostgreSQL JDBC driver for test_clients.py. Arguments: URL, user, password. Needs -ea. */
public class JdbcClient {
  private static final int ROW_COUNT = 100;
  private static final UUID ID = new UUID(1, -2);
  private static final byte[] DATA = {0, -1, 92};

  public static void main(String[] arguments) throws SQLException {
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Kolkata"));
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      assert connection.isValid(60);
      assert connection.getSchema().equals("public");
      assert connection.getTransactionIsolation() == Connection.TRANSACTION_READ_COMMITTED;
      connection.createStatement().execute("CREATE TABLE t (k int PRIMARY KEY, amount numeric(12, 2), note text,"
          + " flag boolean, data bytea, id uuid, day date, instant timestamptz)");
      prepareAgainAfterSchemaChange(connection);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      insertBatch(connection);
      selectByKey(connection);
      fetchInPieces(connection);
      rollBackToSavepoint(connection);
      connection.commit();
      connection.setReadOnly(true);
      expectError("25006", connection.prepareStatement("DELETE FROM t"));
      connection.rollback();
      PreparedStatement sleep = connection.prepareStatement("SELECT pg_sleep(600)");
      sleep.setQueryTimeout(1);
      expectError("57014", sleep);
    }
  }

  private static Timestamp getInstant(int key) {
    return new Timestamp(1_700_000_000_123L + key);
  }

  /** The driver prepares the statement on the server at its fifth execution. */
  private static void prepareAgainAfterSchemaChange(Connection connection) throws SQLException {
    PreparedStatement select = connection.prepareStatement("SELECT * FROM recreated");
    for (String columns : new String[] {"a int", "a int, b text", "a text, b text"}) {
      connection.createStatement().execute("DROP TABLE IF EXISTS recreated; CREATE TABLE recreated (" + columns + ")");
      for (int execution = 0; execution < 8; execution++) {
        assert select.executeQuery().getMetaData().getColumnCount() == columns.split(",").length;
      }
    }
  }

  private static void insertBatch(Connection connection) throws SQLException {
    PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?)");
    for (int key = 0; key < ROW_COUNT; key++) {
      insert.setLong(1, key);
      if (key % 10 == 0) {
        insert.setDouble(2, key / 100.0);
      } else {
        insert.setBigDecimal(2, BigDecimal.valueOf(key, 2));
      }
      insert.setString(3, "\u20ac" + key);
      insert.setBoolean(4, key % 2 == 0);
      insert.setBytes(5, DATA);
      insert.setObject(6, ID);
      insert.setDate(7, Date.valueOf("2024-02-29"));
      insert.setTimestamp(8, getInstant(key));
      insert.addBatch();
    }
    assert Arrays.stream(insert.executeBatch()).sum() == ROW_COUNT;

    PreparedStatement single =
        connection.prepareStatement("INSERT INTO t (k) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
    single.setInt(1, ROW_COUNT);
    assert single.executeUpdate() == 1;
    ResultSet keys = single.getGeneratedKeys();
    assert keys.next() && keys.getInt("k") == ROW_COUNT;
  }

  /** From the sixth execution on, the driver asks for binary results. */
  private static void selectByKey(Connection connection) throws SQLException {
    PreparedStatement select = connection.prepareStatement("SELECT * FROM t WHERE k = ?");
    for (int key = 0; key < 12; key++) {
      select.setInt(1, key);
      ResultSet row = select.executeQuery();
      assert row.next();
      assert row.getBigDecimal("amount").equals(BigDecimal.valueOf(key, 2));
      assert row.getString("note").equals("\u20ac" + key);
      assert row.getBoolean("flag") == (key % 2 == 0);
      assert Arrays.equals(row.getBytes("data"), DATA);
      assert row.getObject("id").equals(ID);
      assert row.getDate("day").equals(Date.valueOf("2024-02-29"));
      assert row.getTimestamp("instant").equals(getInstant(key));
    }
  }

  private static void fetchInPieces(Connection connection) throws SQLException {
    Statement scan = connection.createStatement();
    scan.setFetchSize(7);
    ResultSet rows = scan.executeQuery("SELECT k FROM t ORDER BY k");
    for (int key = 0; key <= ROW_COUNT; key++) {
      assert rows.next() && rows.getInt(1) == key;
      assert connection.createStatement().executeUpdate("UPDATE t SET note = NULL WHERE k = " + key) == 1;
    }
    assert !rows.next();
  }

  private static void rollBackToSavepoint(Connection connection) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    expectError("23505", connection.prepareStatement("INSERT INTO t (k) VALUES (0)"));
    connection.rollback(savepoint);
  }

  private static void expectError(String sqlState, PreparedStatement statement) {
    try {
      statement.execute();
      throw new AssertionError("expected SQLSTATE " + sqlState);
    } catch (SQLException exception) {
      assert exception.getSQLState().equals(sqlState) : exception;
    }
  }
}
