import java.io.IOException;
import java.net.URI;
import java.net.http.*;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * Records each outbox row exactly once, in its trade's order. Arguments: JDBC_URL GATEWAY_URL...
 *
 * <p>Only the first unrecorded row of a trade is sent, so no call waits for another row. The relay
 * holds no lock during a call, because the ledger deduplicates the calls of several relays.
 */
public class OutboxRelay {
    static final int MAX_OPEN_CALLS = Integer.parseInt(System.getenv().getOrDefault("MAX_OPEN_CALLS", "64"));
    /** The gateway's limit for a body. */
    static final int MAX_ROW_BYTES = 2 << 20;
    /** Above the 30 s after which the gateway answers with 504. */
    static final int CALL_TIMEOUT_S = 40;
    static final int DATABASE_TIMEOUT_S = 15;
    static final int POLL_INTERVAL_MS = 50;
    static final int RETRY_DELAY_MS = 1000;

    /**
     * The driver runs it in one transaction with the statement after it, and the settings end with that transaction.
     * A lost update only repeats a call. A row that an operator has locked must not delay the others.
     */
    static final String SET_TRANSACTION_OPTIONS =
        "SELECT set_config('synchronous_commit', 'off', true), set_config('lock_timeout', '100ms', true);";
    /** A restore uses an id again, and an operator can edit a row during its call. Both change this digest. */
    static final String ROW_DIGEST =
        "sha256(convert_to(ROW(request_id, predecessor_id, kind, trade_id, payload)::text, 'UTF8'))";
    /**
     * Walks the index from trade to trade, so its cost does not grow with a trade's backlog. Without OFFSET 0, a table
     * that has no statistics, as after a restore, gets a scan of all lower ids for each row.
     */
    static final String SELECT_ROWS = """
        WITH RECURSIVE first_row AS (
            (SELECT * FROM outbox WHERE position IS NULL AND trade_id >= ? ORDER BY trade_id, id LIMIT 1)
            UNION ALL
            SELECT next_row.* FROM first_row, LATERAL (
                SELECT * FROM outbox WHERE position IS NULL AND trade_id > first_row.trade_id
                ORDER BY trade_id, id LIMIT 1) AS next_row)
        SELECT id, trade_id, request_id, %s AS digest,
            CASE WHEN octet_length(kind) + octet_length(payload) <= %d THEN json_build_object(
                'kind', kind, 'trade_id', trade_id, 'payload', payload, 'after', predecessor_id) END AS body,
            CASE WHEN (
                SELECT position FROM (SELECT * FROM outbox WHERE request_id = first_row.predecessor_id OFFSET 0) AS named
                WHERE trade_id = first_row.trade_id AND id < first_row.id ORDER BY id DESC LIMIT 1) IS NULL
            THEN predecessor_id END AS deleted_predecessor_id
        FROM first_row WHERE error IS NULL AND trade_id <> ALL (?) LIMIT ?""".formatted(ROW_DIGEST, MAX_ROW_BYTES);
    static final String IS_UNCHANGED = "id = ? AND position IS NULL AND " + ROW_DIGEST + " = ?";
    static final String STORE_CERTIFICATE = """
        UPDATE outbox SET position = (outcome->>'position')::bigint, certificate = outcome->'certificate', error = NULL
        FROM CAST(? AS json) AS outcome WHERE request_id = (outcome->>'request_id')::uuid AND
        """ + IS_UNCHANGED;
    static final String STORE_ERROR = "UPDATE outbox SET error = ? WHERE " + IS_UNCHANGED;

    /** A proxy or another server can give the same statuses, with a body that says nothing about the row. */
    static final Pattern GATEWAY_SUCCESS = Pattern.compile("(?s)\\{.*?\"position\": ?\\d");
    static final Pattern GATEWAY_ERROR = Pattern.compile("(?s)\\{.*?\"error\": ?\""
        + "(invalid|not_found|conflict|conflict_with_rejection|stream_rejected|predecessor_failed)\"");

    /** `body` is null above MAX_ROW_BYTES. `deletedPredecessorId` is null unless the outbox lacks that row. */
    record Row(long id, String tradeId, String requestId, byte[] digest, String body, String deletedPredecessorId) {}

    interface ResultReader<T> {
        T readResult(ResultSet result) throws SQLException;
    }

    final HttpClient http = HttpClient.newHttpClient();
    final String databaseUrl;
    final List<String> gatewayUrls;
    final AtomicInteger gatewayIndex = new AtomicInteger();
    /** The trades with an open call, or in the delay after a failed one. */
    final Set<String> busyTradeIds = ConcurrentHashMap.newKeySet();
    final Semaphore finishedCalls = new Semaphore(0);
    Connection database;

    OutboxRelay(String databaseUrl, List<String> gatewayUrls) {
        this.databaseUrl = databaseUrl;
        this.gatewayUrls = gatewayUrls;
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length < 2 || System.getenv("GATEWAY_TOKEN") == null || MAX_OPEN_CALLS < 1) {
            System.err.println("usage: GATEWAY_TOKEN=TOKEN [MAX_OPEN_CALLS=64] OutboxRelay JDBC_URL GATEWAY_URL...");
            System.exit(2);
        }
        new OutboxRelay(arguments[0], List.of(arguments).subList(1, arguments.length)).relayRows();
    }

    /** Serves the trades round-robin, so that those whose calls keep failing cannot starve the others. */
    void relayRows() throws InterruptedException {
        var workers = Executors.newFixedThreadPool(MAX_OPEN_CALLS);
        for (String lastTradeId = null; ; ) {
            finishedCalls.drainPermits();
            int maxRowCount = MAX_OPEN_CALLS - busyTradeIds.size();
            boolean shouldWait = maxRowCount == 0 || lastTradeId == null;
            try {
                var rows = maxRowCount == 0 ? List.<Row>of() : selectRows(lastTradeId, maxRowCount);
                for (var row : rows) {
                    busyTradeIds.add(row.tradeId);
                    workers.submit(() -> runWorker(row));
                    lastTradeId = row.tradeId;
                }
                if (rows.size() < maxRowCount) lastTradeId = null;
            } catch (SQLException error) {
                System.err.println("cannot read the outbox: " + error);
                Thread.sleep(RETRY_DELAY_MS);
            }
            if (shouldWait) finishedCalls.tryAcquire(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns the first unrecorded row of each trade above `lastTradeId`, or of each trade if that is null. */
    List<Row> selectRows(String lastTradeId, int maxRowCount) throws SQLException {
        var excludedTradeIds = new ArrayList<>(busyTradeIds);
        if (lastTradeId != null) excludedTradeIds.add(lastTradeId);
        return runStatement(SELECT_ROWS, result -> {
            var rows = new ArrayList<Row>();
            while (result.next()) {
                rows.add(new Row(result.getLong("id"), result.getString("trade_id"), result.getString("request_id"),
                    result.getBytes("digest"), result.getString("body"), result.getString("deleted_predecessor_id")));
            }
            return rows;
        }, Objects.requireNonNullElse(lastTradeId, ""), excludedTradeIds.toArray(String[]::new), maxRowCount);
    }

    Void runWorker(Row row) throws InterruptedException {
        int index = gatewayIndex.get();
        try {
            relayRow(row, gatewayUrls.get(index));
        } catch (IOException | SQLException | RuntimeException error) {
            System.err.println("retrying row " + row.id + ": " + error);
            // One row's failure in the database would otherwise send all calls back to a gateway that hangs.
            if (!(error instanceof SQLException)) gatewayIndex.compareAndSet(index, (index + 1) % gatewayUrls.size());
            Thread.sleep(RETRY_DELAY_MS);
        } finally {
            busyTradeIds.remove(row.tradeId);
            finishedCalls.release();
        }
        return null;
    }

    void relayRow(Row row, String gatewayUrl) throws IOException, InterruptedException, SQLException {
        if (row.body == null) {
            storeError(row, "too_large", "the row exceeds " + MAX_ROW_BYTES + " bytes");
        } else if (row.deletedPredecessorId != null && !isPredecessorRecorded(row, gatewayUrl)) {
            storeError(row, "predecessor_missing",
                "predecessor_id " + row.deletedPredecessorId + " is no row and no record of this trade");
        } else {
            var request = HttpRequest.newBuilder(URI.create(gatewayUrl + "/v1/records"))
                .header("Idempotency-Key", row.requestId)
                .POST(HttpRequest.BodyPublishers.ofString(row.body));
            var response = callGateway(request, 200, 400, 409, 413, 424);
            if (response.statusCode() == 413) {
                storeError(row, "too_large", "the gateway or its proxy refuses the size of the row");
                return;
            }
            var statement = response.statusCode() == 200 ? STORE_CERTIFICATE : STORE_ERROR;
            runStatement(statement, result -> null, response.body(), row.id, row.digest);
        }
    }

    /** The trade is compared because a deleted row's id may have been in conflict with another trade's record. */
    boolean isPredecessorRecorded(Row row, String gatewayUrl) throws IOException, InterruptedException, SQLException {
        var query = "/v1/records?certificate=none&idempotency_key=" + row.deletedPredecessorId;
        var outcome = callGateway(HttpRequest.newBuilder(URI.create(gatewayUrl + query)), 200, 404, 409);
        if (outcome.statusCode() != 200) return false;
        var path = "/v1/records/" + parseField(outcome.body(), "position") + "?certificate=none";
        var entry = callGateway(HttpRequest.newBuilder(URI.create(gatewayUrl + path)), 200);
        return row.tradeId.equals(parseField(entry.body(), "trade_id"));
    }

    /** Any other response leaves the outcome unknown, or concerns the relay and not the row. */
    HttpResponse<String> callGateway(HttpRequest.Builder request, Integer... expectedStatuses)
            throws IOException, InterruptedException {
        request.header("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN"));
        var call = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            // The timeout of HttpRequest would not cover the response's body.
            var response = call.get(CALL_TIMEOUT_S, TimeUnit.SECONDS);
            int status = response.statusCode();
            var expectedBody = status == 200 ? GATEWAY_SUCCESS : GATEWAY_ERROR;
            if (List.of(expectedStatuses).contains(status)
                && (status == 413 || expectedBody.matcher(response.body()).lookingAt())) return response;
            throw new IOException("status " + status + ": " + response.body().strip());
        } catch (ExecutionException | TimeoutException error) {
            call.cancel(true);
            throw new IOException(error);
        }
    }

    void storeError(Row row, String name, String message) throws SQLException {
        var error = "{\"error\":\"%s\",\"message\":\"%s\"}".formatted(name, message);
        runStatement(STORE_ERROR, result -> null, error, row.id, row.digest);
    }

    /** The JDK has no JSON parser. PostgreSQL's refuses NUL, which a stored trade id can have. */
    String parseField(String json, String name) throws SQLException {
        ResultReader<String> reader = result -> result.next() ? result.getString(1) : null;
        // The second half of an escaped backslash must start no escape sequence.
        var text = json.replace("\\\\", "\\u005C").replace("\\u0000", "\\uFFFD");
        return runStatement("SELECT CAST(? AS json)->>?", reader, text, name);
    }

    synchronized <T> T runStatement(String text, ResultReader<T> reader, Object... parameters) throws SQLException {
        try {
            if (database == null) openDatabase();
            try (var statement = database.prepareStatement(SET_TRANSACTION_OPTIONS + text)) {
                for (int index = 0; index < parameters.length; index++) statement.setObject(index + 1, parameters[index]);
                statement.execute();
                statement.getMoreResults();
                return reader.readResult(statement.getResultSet());
            }
        } catch (SQLException error) {
            try (var failedDatabase = database) {
                database = null;
            }
            throw error;
        }
    }

    void openDatabase() throws SQLException {
        var properties = new Properties();
        properties.setProperty("socketTimeout", Integer.toString(DATABASE_TIMEOUT_S));
        // A pool passes each connection on to other programs, so the driver must neither prepare nor SET anything.
        properties.setProperty("prepareThreshold", "0");
        properties.setProperty("assumeMinServerVersion", "13");
        database = DriverManager.getConnection(databaseUrl, properties);
    }
}
