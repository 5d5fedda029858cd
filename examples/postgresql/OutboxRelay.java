import java.net.URI;
import java.net.http.*;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;

/** Records each outbox row exactly once, in its trade's order. Arguments: JDBC_URL GATEWAY_URL... */
public class OutboxRelay {
    static final String SELECT_ROWS = """
        SELECT id, request_id, json_build_object(
            'kind', kind, 'trade_id', trade_id, 'payload', payload, 'after', predecessor_id) AS body
        FROM outbox
        WHERE position IS NULL AND trade_id NOT IN (SELECT trade_id FROM outbox WHERE error IS NOT NULL)
        ORDER BY id LIMIT 500""";
    static final String STORE_CERTIFICATE = """
        UPDATE outbox SET position = (outcome->>'position')::bigint, certificate = outcome->'certificate'
        FROM CAST(? AS json) AS outcome WHERE id = ? AND position IS NULL""";
    static final String STORE_ERROR = "UPDATE outbox SET error = ? WHERE id = ?";
    static final HttpClient HTTP = HttpClient.newHttpClient();

    public static void main(String[] arguments) throws InterruptedException {
        for (int failureCount = 0; ; failureCount++) {
            var gateway = URI.create(arguments[1 + failureCount % (arguments.length - 1)] + "/v1/records");
            try (var database = DriverManager.getConnection(arguments[0])) {
                // A lost update only repeats a call.
                database.createStatement().execute("SET synchronous_commit = off");
                while (true) if (relayRows(database, gateway) == 0) Thread.sleep(50);
            } catch (SQLException | RuntimeException error) {
                System.err.println("retrying at the next gateway: " + error);
                Thread.sleep(1000);
            }
        }
    }

    /** Sends the oldest rows at once, and returns their number. It takes no lock: a duplicate is harmless. */
    static int relayRows(Connection database, URI gateway) throws SQLException {
        var calls = new LinkedHashMap<Long, CompletableFuture<HttpResponse<String>>>();
        try (var select = database.createStatement(); var rows = select.executeQuery(SELECT_ROWS)) {
            while (rows.next()) {
                var request = HttpRequest.newBuilder(gateway)
                    .header("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN"))
                    .header("Idempotency-Key", rows.getString("request_id"))
                    .POST(HttpRequest.BodyPublishers.ofString(rows.getString("body")));
                var call = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
                calls.put(rows.getLong("id"), call.orTimeout(40, TimeUnit.SECONDS));
            }
        }
        for (var call : calls.entrySet()) {
            var response = call.getValue().join();
            var statement = switch (response.statusCode()) {
                case 200 -> STORE_CERTIFICATE;
                case 400, 409, 413 -> STORE_ERROR;
                default -> throw new IllegalStateException(response.statusCode() + " " + response.body());
            };
            try (var update = database.prepareStatement(statement)) {
                update.setString(1, response.body());
                update.setLong(2, call.getKey());
                update.executeUpdate();
            }
            // The later rows of that trade would only time out.
            if (response.statusCode() != 200) break;
        }
        return calls.size();
    }
}
