import java.io.FileReader;
import java.sql.Connection;
import java.sql.DriverManager;
import org.postgresql.PGConnection;

/** Copies a file into table t for test_blocked_clients.py. Arguments: URL, user, password, path. */
public class JdbcCopyClient {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN", new FileReader(arguments[3]));
    }
  }
}
