//! The choice of the connection to close, at the real limits and without sockets.

use futures::FutureExt;
use kiravale_network::socket::MAX_ROUND_TRIP;
use kiravale_types::ValidatorIndex;
use tokio::sync::Notify;

use super::connection::CallUsage;
use super::*;

fn build_caller(key_number: usize, role: Role) -> Caller {
    let mut key = PublicKey([0; 32]);
    key.0[..size_of::<usize>()].copy_from_slice(&key_number.to_le_bytes());
    let member = match role {
        Role::Client { member }
        | Role::ReadOnlyClient { member }
        | Role::Governance { member }
        | Role::Validator(member) => Some(MemberId(member.0)),
        Role::Auditor | Role::Candidate => None,
    };
    Caller { key, role, member, deadline: std::time::Instant::now() }
}

fn open_connection(table: &Arc<ConnectionTable>, key_number: usize, role: Role) -> Registration {
    let registration = table.add_connection([127, 0, 0, 1].into());
    Call::open(registration.0.clone(), build_caller(key_number, role), None).unwrap();
    registration
}

/// Adds a call of the connection's owner that holds only what `update` sets.
fn add_call(registration: &Registration, update: impl FnOnce(&mut CallUsage)) {
    let (connection, owner) = (&registration.0, registration.0.state.lock().owner.clone());
    let index = connection.insert_call(Some(owner).zip(connection.get_role()), None);
    connection.update_call(index, |usage| {
        usage.request_bytes = 0;
        update(usage);
    });
}

fn list_closed_indexes(connections: &[Registration]) -> Vec<usize> {
    let is_closed =
        |&index: &usize| connections[index].0.wait_until_closed().now_or_never().is_some();
    (0..connections.len()).filter(is_closed).collect()
}

#[test]
fn full_table_admits_a_validator_and_takes_a_slot_from_the_key_with_the_most() {
    let table = Arc::default();
    // Key 0 has the first 32 connections, and every other key has 16.
    let open_numbered =
        |index: usize| open_connection(&table, (index / 16).max(1) - 1, Role::Auditor);
    let mut connections: Vec<_> = (0..MAX_AUTHENTICATED_COUNT).map(open_numbered).collect();
    connections[..31].iter().for_each(|it| add_call(it, |_| {}));
    connections.push(open_connection(&table, 1000, Role::Validator(ValidatorIndex(1))));
    assert!(list_closed_indexes(&connections).is_empty());
    connections.push(open_connection(&table, 1001, Role::Auditor));
    assert_eq!(list_closed_indexes(&connections), [31]);
}

#[test]
fn address_with_many_connections_displaces_only_its_own() {
    let table = Arc::<ConnectionTable>::default();
    let hosts = std::iter::once(1).chain(vec![2; Pool::Unauthenticated.get_capacity() + 9]);
    let connections: Vec<_> =
        hosts.map(|it| table.add_connection([127, 0, 0, it].into())).collect();
    let closed_indexes = list_closed_indexes(&connections);
    assert!(closed_indexes.len() == 10 && !closed_indexes.contains(&0), "{closed_indexes:?}");
}

#[test]
fn many_keys_together_stay_within_the_total_and_release_everything() {
    let table = Arc::default();
    let connections: Vec<_> =
        (0..20).map(|it| open_connection(&table, it, Role::Auditor)).collect();
    for (index, connection) in connections.iter().enumerate() {
        let byte_count = if index == 0 { 1 << 20 } else { MAX_KEY_BYTES };
        add_call(connection, |usage| usage.unsent_bytes = byte_count);
        assert!(table.total_bytes.load(Relaxed) <= MAX_TOTAL_BYTES);
    }
    assert!(!list_closed_indexes(&connections).contains(&0));
    drop(connections);
    table.state.lock().handle_timeouts(Instant::now());
    assert_eq!((table.total_bytes.load(Relaxed), table.state.lock().owners.len()), (0, 0));
}

#[test]
fn input_counts_only_behind_an_unread_response() {
    let table = Arc::default();
    let connections: Vec<_> = (0..8).map(|_| open_connection(&table, 0, Role::Auditor)).collect();
    connections.iter().for_each(|connection| connection.0.record_input(1 << 30));
    assert_eq!(table.total_bytes.load(Relaxed), 0);
    for connection in &connections {
        add_call(connection, |usage| usage.unsent_bytes = 1);
        connection.0.record_input(1 << 30);
    }
    assert_eq!(list_closed_indexes(&connections).len(), 3);
}

fn build_client_role(member: u16) -> Role {
    Role::Client { member: ValidatorIndex(member) }
}

#[test]
fn member_that_fills_the_total_with_any_number_of_keys_loses_its_own_connections() {
    for key_count in [12, 3072] {
        let table = Arc::default();
        let holders = Vec::from_iter(
            (0..key_count).map(|it| open_connection(&table, it, build_client_role(3))),
        );
        for holder in &holders {
            add_call(holder, |usage| usage.request_bytes = MAX_TOTAL_BYTES / key_count);
        }
        assert_eq!(table.total_bytes.load(Relaxed), MAX_TOTAL_BYTES);

        let others = [
            table.add_connection([127, 0, 0, 2].into()),
            open_connection(&table, key_count, build_client_role(0)),
        ];
        let _call = Call::open_anonymous(others[0].0.clone(), None);
        add_call(&others[1], |usage| usage.request_bytes = 1 << 20);
        assert_eq!(list_closed_indexes(&others), [0; 0], "{key_count} keys");
        assert!(table.total_bytes.load(Relaxed) <= MAX_TOTAL_BYTES);
    }
}

#[test]
fn member_that_fills_the_slots_with_one_connection_per_key_loses_its_own() {
    let table = Arc::default();
    let others = Vec::from_iter((0..4).map(|_| open_connection(&table, 0, build_client_role(0))));
    let key_numbers = 1..=Pool::Authenticated.get_capacity();
    let holders =
        Vec::from_iter(key_numbers.map(|it| open_connection(&table, it, build_client_role(3))));
    assert_eq!((list_closed_indexes(&others).len(), list_closed_indexes(&holders).len()), (0, 4));
}

#[test]
fn only_the_tls_handshake_may_outlast_the_authentication_timeout() {
    let registration = Arc::<ConnectionTable>::default().add_connection([127, 0, 0, 1].into());
    let is_expired_after =
        |delay| registration.0.state.lock().find_expired_timeout(Instant::now() + delay).is_some();
    registration.0.set_in_handshake(true);
    assert!(!is_expired_after(AUTHENTICATION_TIMEOUT) && is_expired_after(MAX_ROUND_TRIP));
    registration.0.set_in_handshake(false);
    assert!(is_expired_after(AUTHENTICATION_TIMEOUT));
}

#[test]
fn key_at_its_limit_replaces_its_longest_idle_connection() {
    let table = Arc::default();
    let open_next = |_| open_connection(&table, 0, Role::Auditor);
    let connections = Vec::from_iter((0..MAX_KEY_CONNECTION_COUNT).map(open_next));
    add_call(&connections[0], |_| {});
    let _replacement = open_next(0);
    assert_eq!(list_closed_indexes(&connections), [1]);
}

fn open_stream(connection: &Registration, key_number: usize) -> (Arc<Call>, Arc<Notify>) {
    let (caller, cancellation) =
        (build_caller(key_number, Role::Auditor), Arc::<Notify>::default());
    (Call::open(connection.0.clone(), caller, Some(cancellation.clone())).unwrap(), cancellation)
}

#[test]
fn key_that_exceeds_its_bytes_or_stalls_ends_no_call_of_another_key() {
    for (faulty_number, is_stall) in [(0, false), (1, false), (0, true), (1, true)] {
        let table = Arc::<ConnectionTable>::default();
        let connection = table.add_connection([127, 0, 0, 1].into());
        let streams = [0, 1].map(|key_number| open_stream(&connection, key_number));
        let (faulty, other) = (&streams[faulty_number], &streams[1 - faulty_number]);
        let _charge = faulty.0.clone().retain_bytes(MAX_KEY_BYTES);
        assert!(faulty.0.reserve_bytes(1).is_err() && other.0.reserve_bytes(1).is_ok());
        connection.0.update_call(faulty_number, |usage| match is_stall {
            true => usage.response_waits_since = Some(Instant::now()),
            false => usage.unsent_bytes = MAX_KEY_BYTES,
        });
        table.state.lock().handle_timeouts(Instant::now() + STALL_TIMEOUT);
        assert_eq!([faulty, other].map(|it| it.1.notified().now_or_never()), [Some(()), None]);
        assert!(list_closed_indexes(&[connection]).is_empty());
    }
}

#[test]
fn key_is_not_charged_for_the_connections_that_another_key_keeps_using() {
    for has_concurrent_calls in [false, true] {
        let table = Arc::default();
        let open_next = |_| open_connection(&table, 0, Role::Auditor);
        let connections = Vec::from_iter((0..MAX_KEY_CONNECTION_COUNT).map(open_next));
        let streams = Vec::from_iter(connections.iter().map(|connection| {
            let _first = has_concurrent_calls.then(|| open_stream(connection, 0));
            open_stream(connection, 1)
        }));
        let _further_connection = open_next(0);
        assert!(list_closed_indexes(&connections).is_empty());
        assert!(streams.iter().all(|it| it.1.notified().now_or_never().is_none()));
    }
}

#[test]
fn each_owner_is_charged_exactly_for_its_calls_after_random_steps() {
    use rand::prelude::*;

    for seed in 0..50 {
        let (mut random, table) = (StdRng::seed_from_u64(seed), Arc::<ConnectionTable>::default());
        let add_connection = |_| table.add_connection([127, 0, 0, 1].into());
        let (mut connections, mut calls) = ([0; 3].map(add_connection), Vec::new());
        for _ in 0..200 {
            let connection = connections.choose_mut(&mut random).unwrap();
            let (key_number, byte_count) =
                (random.random_range(0..8), random.random_range(0..4) << 24);
            let index = connection.0.state.lock().calls.iter().map(|it| it.0).choose(&mut random);
            match (random.random_range(0..12), index) {
                (0, _) => *connection = add_connection(0),
                (1, _) => {
                    connection.0.evict_revoked_key(build_caller(key_number, Role::Auditor).key)
                }
                (2, _) => connection.0.record_input(byte_count),
                (3, Some(_)) => drop(calls.swap_remove(random.random_range(0..calls.len()))),
                (4..8, Some(index)) => {
                    connection.0.update_call(index, |it| it.unsent_bytes = byte_count)
                }
                _ => calls.push(open_stream(connection, key_number)),
            }
            let mut total_bytes = 0;
            for Owner { id, usage, .. } in table.state.lock().owners.values().map(Arc::as_ref) {
                let byte_count =
                    connections.iter().map(|it| it.0.state.lock().count_bytes(*id)).sum::<usize>();
                assert_eq!(usage.byte_count.load(Relaxed), byte_count, "seed {seed}");
                total_bytes += byte_count;
            }
            assert_eq!(table.total_bytes.load(Relaxed), total_bytes, "seed {seed}");
            assert!(total_bytes <= MAX_TOTAL_BYTES, "seed {seed}");
        }
    }
}
