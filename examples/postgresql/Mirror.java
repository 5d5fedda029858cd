import java.io.*;
import java.net.*;
import java.nio.charset.StandardCharsets;
import java.sql.*;
import java.util.Properties;
import java.util.regex.Pattern;

/**
 * Copies one member's records into the table mirror. Arguments: JDBC_URL MEMBER GATEWAY_URL...
 *
 * <p>The table is its own cursor: it always holds a prefix of the member's records. A restore or a
 * crash of the database can shorten that prefix at any time, so each statement checks its end.
 */
public class Mirror {
    /**
     * Returns the position of the event, or else the given one. It stores and returns nothing unless the table
     * still has the given position.
     */
    static final String APPEND_RECORD = """
        WITH previous AS (
            SELECT position FROM CAST(? AS bigint) AS given(position)
            WHERE position IS NULL OR EXISTS (SELECT FROM mirror WHERE mirror.position = given.position)),
        event AS (
            SELECT * FROM json_to_record(?::json) AS event(position bigint, timestamp bigint, request_id uuid,
                kind text, trade_id text, payload text, payload_base64 text, encryption text)),
        inserted AS (
            INSERT INTO mirror
            SELECT event.position, to_timestamp(timestamp / 1000.0), request_id, kind, trade_id,
                CASE WHEN encryption IS NULL OR encryption = 'decrypted'
                THEN coalesce(convert_to(payload, 'UTF8'), decode(payload_base64, 'base64')) END
            FROM previous, event WHERE event.position IS NOT NULL
            ON CONFLICT (position) DO NOTHING)
        SELECT coalesce(event.position, previous.position) FROM previous, event""";
    /** It matches each escape sequence, so that the second half of an escaped backslash starts none. */
    static final Pattern JSON_ESCAPE = Pattern.compile("\\\\(?:(u0000)|.)");
    /** Three heartbeats. */
    static final int TIMEOUT_S = 15;
    static final int RETRY_DELAY_MS = 1000;

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length < 3 || System.getenv("GATEWAY_TOKEN") == null) {
            System.err.println("usage: GATEWAY_TOKEN=TOKEN Mirror JDBC_URL MEMBER GATEWAY_URL...");
            System.exit(2);
        }
        var path = "/v1/events?member=" + URLEncoder.encode(arguments[1], StandardCharsets.UTF_8);
        var properties = new Properties();
        properties.setProperty("socketTimeout", Integer.toString(TIMEOUT_S));
        for (int gatewayIndex = 0; ; gatewayIndex = (gatewayIndex + 1) % (arguments.length - 2)) {
            var gateway = URI.create(arguments[2 + gatewayIndex] + path);
            try (var database = DriverManager.getConnection(arguments[0], properties)) {
                copyEvents(database, (HttpURLConnection) gateway.toURL().openConnection());
            } catch (IOException | SQLException error) {
                System.err.println("resuming at the next gateway: " + error);
            }
            Thread.sleep(RETRY_DELAY_MS);
        }
    }

    static void copyEvents(Connection database, HttpURLConnection call) throws IOException, SQLException {
        var statement = database.createStatement();
        // A crash of the database loses only the last rows, which the next call repeats.
        statement.execute("SET synchronous_commit = off");
        var lastRow = statement.executeQuery("SELECT position FROM mirror ORDER BY position DESC LIMIT 1");
        Long lastPosition = lastRow.next() ? lastRow.getLong("position") : null;
        if (lastPosition != null) call.setRequestProperty("Last-Event-ID", lastPosition.toString());
        call.setRequestProperty("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN"));
        call.setConnectTimeout(TIMEOUT_S * 1000);
        call.setReadTimeout(TIMEOUT_S * 1000);
        var append = database.prepareStatement(APPEND_RECORD);
        try (var lines = new BufferedReader(new InputStreamReader(call.getInputStream(), StandardCharsets.UTF_8))) {
            // A heartbeat has no data. It only checks the table, so a restore is repaired while the ledger is idle.
            for (String line, data = "{}"; (line = lines.readLine()) != null; ) {
                if (line.equals("event: error")) throw new IOException(lines.readLine());
                if (line.startsWith("data: ")) data = line.substring("data: ".length());
                // Only the blank line shows that the event is complete.
                if (!line.isEmpty()) continue;
                append.setObject(1, lastPosition, Types.BIGINT);
                append.setString(2, replaceNul(data));
                try (var result = append.executeQuery()) {
                    if (!result.next()) throw new SQLException("the table has lost position " + lastPosition);
                    lastPosition = result.getObject(1, Long.class);
                }
                data = "{}";
            }
        }
    }

    /** PostgreSQL's text cannot hold NUL, which a stored trade id can have. A payload with NUL is in base64. */
    static String replaceNul(String json) {
        return JSON_ESCAPE.matcher(json).replaceAll(escape -> escape.group(1) == null ? "$0" : "\uFFFD");
    }
}
