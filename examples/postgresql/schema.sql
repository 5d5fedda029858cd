BEGIN;

-- In another encoding, one record or row with a foreign character would stop both programs.
DO $$
BEGIN
    IF current_setting('server_encoding') <> 'UTF8' THEN
        RAISE 'server_encoding is %, expected UTF8', current_setting('server_encoding');
    END IF;
END $$;

-- The application inserts kind, trade_id and payload, in the transaction of its own change.
CREATE TABLE outbox (
    id bigint PRIMARY KEY,
    -- Unlike id, it is not used again after a restore of the database.
    request_id uuid NOT NULL DEFAULT gen_random_uuid(),
    predecessor_id uuid,
    kind text NOT NULL,
    trade_id text NOT NULL,
    payload text NOT NULL,
    -- The relay sets either these two, or error.
    position bigint,
    certificate json,
    error text
);
CREATE SEQUENCE outbox_ids OWNED BY outbox.id;
CREATE INDEX ON outbox (trade_id, id) WHERE position IS NULL;
CREATE INDEX ON outbox (request_id);
CREATE INDEX ON outbox (trade_id) WHERE error IS NOT NULL;

-- The last row of each trade.
CREATE TABLE outbox_trades (trade_id text PRIMARY KEY, request_id uuid NOT NULL, predecessor_id uuid);

-- The upsert locks the trade until the commit, so its rows become visible in the order of their ids.
CREATE FUNCTION link_outbox_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO outbox_trades AS trade VALUES (NEW.trade_id, NEW.request_id)
        ON CONFLICT (trade_id) DO UPDATE SET request_id = NEW.request_id, predecessor_id = trade.request_id
        RETURNING predecessor_id INTO NEW.predecessor_id;
    NEW.id := nextval('outbox_ids');
    RETURN NEW;
END $$;
CREATE TRIGGER link_outbox_row BEFORE INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION link_outbox_row();

-- A row whose id was in conflict gets a new one, which its successor must name.
CREATE FUNCTION relink_outbox_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE outbox_trades SET request_id = NEW.request_id WHERE trade_id = OLD.trade_id AND request_id = OLD.request_id;
    UPDATE outbox SET predecessor_id = NEW.request_id
        WHERE trade_id = OLD.trade_id AND id > OLD.id AND position IS NULL AND predecessor_id = OLD.request_id;
    RETURN NULL;
END $$;
CREATE TRIGGER relink_outbox_row AFTER UPDATE OF request_id ON outbox FOR EACH ROW EXECUTE FUNCTION relink_outbox_row();

CREATE TABLE mirror (
    position bigint PRIMARY KEY,
    recorded_at timestamptz NOT NULL,
    request_id uuid NOT NULL,
    kind text NOT NULL,
    trade_id text NOT NULL,
    -- Null if it is encrypted, and the gateway cannot decrypt it.
    payload bytea,
    -- The mirror's filter, which is the same in all rows.
    member text
);

COMMIT;
