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
    /** A table of release 0.5.0 or earlier lacks the column. Only then does the role need to own the table. */
    static final String ADD_MEMBER_COLUMN = """
        DO $$ BEGIN
            PERFORM member FROM mirror LIMIT 0;
        EXCEPTION WHEN undefined_column THEN
            ALTER TABLE mirror ADD IF NOT EXISTS member text;
        END $$""";
    static final String SELECT_LAST_ROWS =
        "SELECT position, member FROM mirror WHERE member IS NOT NULL ORDER BY position DESC LIMIT 2";
    /**
     * The driver runs it in one transaction with the statement after it, and the setting and the lock end with that
     * transaction. A crash of the database loses only the last rows, which the next call repeats. Without the lock, the
     * mirrors of two members could both find the table empty.
     */
    static final String SET_TRANSACTION_OPTIONS = """
        SELECT set_config('synchronous_commit', 'off', true),
            CASE WHEN ? THEN pg_advisory_xact_lock('mirror'::regclass::bigint) END;""";
    /**
     * Returns the position of the event, or else the given one. It stores and returns nothing unless the table
     * still has the given position. If the next row is not the event, it stores nothing, and returns that row too.
     */
    static final String APPEND_RECORD = """
        WITH previous AS (
            SELECT * FROM (VALUES (?::bigint, ?::text)) AS given(position, member)
            WHERE position IS NULL OR EXISTS (
                SELECT FROM mirror WHERE mirror.position = given.position AND mirror.member = given.member)),
        event AS (
            SELECT * FROM json_to_record(?::json) AS event(position bigint, timestamp bigint, request_id uuid,
                kind text, trade_id text, payload text, payload_base64 text, encryption text)),
        unexpected AS (
            SELECT next_row.position FROM previous, event, LATERAL (
                SELECT * FROM mirror WHERE position > coalesce(previous.position, -1)
                ORDER BY position LIMIT 1) AS next_row
            WHERE (next_row.position, next_row.request_id) <> (event.position, event.request_id)),
        inserted AS (
            INSERT INTO mirror (position, recorded_at, request_id, kind, trade_id, member, payload)
            SELECT event.position, to_timestamp(timestamp / 1000.0), request_id, kind, trade_id, member,
                CASE WHEN encryption IS NULL OR encryption = 'decrypted'
                THEN coalesce(convert_to(payload, 'UTF8'), decode(payload_base64, 'base64')) END
            FROM previous, event WHERE event.position IS NOT NULL AND NOT EXISTS (SELECT FROM unexpected)
            ON CONFLICT (position) DO UPDATE SET member = excluded.member WHERE mirror.member IS NULL)
        SELECT coalesce(event.position, previous.position), (SELECT position FROM unexpected) FROM previous, event""";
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
        // A pool passes each connection on to other programs, so the driver must neither prepare nor SET anything.
        properties.setProperty("prepareThreshold", "0");
        properties.setProperty("assumeMinServerVersion", "13");
        for (int gatewayIndex = 0; ; gatewayIndex = (gatewayIndex + 1) % (arguments.length - 2)) {
            var gateway = URI.create(arguments[2 + gatewayIndex] + path);
            try (var database = DriverManager.getConnection(arguments[0], properties)) {
                copyEvents(database, arguments[1], (HttpURLConnection) gateway.toURL().openConnection());
            } catch (IOException | SQLException error) {
                System.err.println("resuming at the next gateway: " + error);
            }
            Thread.sleep(RETRY_DELAY_MS);
        }
    }

    /** Returns the last but one row that has a member, so that the last is compared with the ledger's record. */
    static Long selectResumePosition(Connection database, String member) throws SQLException {
        var statement = database.createStatement();
        statement.execute(ADD_MEMBER_COLUMN);
        var rows = statement.executeQuery(SELECT_LAST_ROWS);
        if (rows.next() && !rows.getString("member").equals(member)) {
            refuseTable("its member is \"%s\", and MEMBER is \"%s\"".formatted(rows.getString("member"), member));
        }
        return rows.next() ? rows.getLong("position") : null;
    }

    static void copyEvents(Connection database, String member, HttpURLConnection call)
            throws IOException, SQLException {
        Long lastPosition = selectResumePosition(database, member);
        if (lastPosition != null) call.setRequestProperty("Last-Event-ID", lastPosition.toString());
        call.setRequestProperty("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN"));
        call.setConnectTimeout(TIMEOUT_S * 1000);
        call.setReadTimeout(TIMEOUT_S * 1000);
        var append = database.prepareStatement(SET_TRANSACTION_OPTIONS + APPEND_RECORD);
        try (var lines = new BufferedReader(new InputStreamReader(call.getInputStream(), StandardCharsets.UTF_8))) {
            // A heartbeat has no data. It only checks the table, so a restore is repaired while the ledger is idle.
            for (String line, data = "{}"; (line = lines.readLine()) != null; ) {
                if (line.equals("event: error")) throw new IOException(lines.readLine());
                if (line.startsWith("data: ")) data = line.substring("data: ".length());
                // Only the blank line shows that the event is complete.
                if (!line.isEmpty()) continue;
                append.setBoolean(1, lastPosition == null);
                append.setObject(2, lastPosition, Types.BIGINT);
                append.setString(3, member);
                append.setString(4, replaceNul(data));
                append.execute();
                append.getMoreResults();
                try (var result = append.getResultSet()) {
                    if (!result.next()) throw new SQLException("the table has lost position " + lastPosition);
                    lastPosition = result.getObject(1, Long.class);
                    if (result.getObject(2) != null) {
                        refuseTable("its row at position %d is not the next record of \"%s\", which has position %d at %s"
                            .formatted(result.getLong(2), member, lastPosition, call.getURL().getAuthority()));
                    }
                }
                data = "{}";
            }
        }
    }

    static void refuseTable(String cause) {
        System.err.println("cannot continue the table mirror: " + cause
            + ". Use one table for each member and ledger, or run TRUNCATE mirror to copy all records again");
        System.exit(1);
    }

    /** PostgreSQL's text cannot hold NUL, which a stored trade id can have. A payload with NUL is in base64. */
    static String replaceNul(String json) {
        return JSON_ESCAPE.matcher(json).replaceAll(escape -> escape.group(1) == null ? "$0" : "\uFFFD");
    }
}
