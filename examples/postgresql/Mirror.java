import java.io.*;
import java.net.*;
import java.nio.charset.StandardCharsets;
import java.sql.*;

/** Copies one member's records into the table mirror. Arguments: JDBC_URL MEMBER GATEWAY_URL... */
public class Mirror {
    static final String INSERT_RECORD = """
        INSERT INTO mirror
        SELECT position, to_timestamp(timestamp / 1000.0), request_id, kind, trade_id,
            coalesce(convert_to(payload, 'UTF8'), decode(payload_base64, 'base64'))
        FROM json_to_record(?::json) AS event(position bigint, timestamp bigint, request_id uuid,
            kind text, trade_id text, payload text, payload_base64 text)
        ON CONFLICT (position) DO NOTHING""";
    /** Three heartbeats. */
    static final int TIMEOUT_MS = 15_000;

    public static void main(String[] arguments) throws InterruptedException {
        var path = "/v1/events?member=" + URLEncoder.encode(arguments[1], StandardCharsets.UTF_8);
        for (int failureCount = 0; ; failureCount++) {
            var gateway = URI.create(arguments[2 + failureCount % (arguments.length - 2)] + path);
            try (var database = DriverManager.getConnection(arguments[0])) {
                copyEvents(database, gateway.toURL().openConnection());
            } catch (IOException | SQLException error) {
                System.err.println("resuming at the next gateway: " + error);
            }
            Thread.sleep(1000);
        }
    }

    /** The table is its own cursor: it always holds a prefix of the member's records. */
    static void copyEvents(Connection database, URLConnection call) throws IOException, SQLException {
        var statement = database.createStatement();
        // A crash of the database loses only the last rows, which the next call repeats.
        statement.execute("SET synchronous_commit = off");
        var lastRow = statement.executeQuery("SELECT position FROM mirror ORDER BY position DESC LIMIT 1");
        if (lastRow.next()) call.setRequestProperty("Last-Event-ID", lastRow.getString("position"));
        call.setRequestProperty("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN"));
        call.setConnectTimeout(TIMEOUT_MS);
        call.setReadTimeout(TIMEOUT_MS);
        var insert = database.prepareStatement(INSERT_RECORD);
        try (var lines = new BufferedReader(new InputStreamReader(call.getInputStream(), StandardCharsets.UTF_8))) {
            for (String line, data = null; (line = lines.readLine()) != null; ) {
                if (line.equals("event: error")) throw new IOException(lines.readLine());
                if (line.startsWith("data: ")) data = line.substring("data: ".length());
                // Only the blank line shows that the event is complete.
                if (line.isEmpty() && data != null) {
                    insert.setString(1, data);
                    insert.executeUpdate();
                    data = null;
                }
            }
        }
    }
}
