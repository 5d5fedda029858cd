//! The choice of the connection to close, at the real limits and without sockets.

use futures::FutureExt;

use super::*;

fn open_connection(table: &Arc<ConnectionTable>, key_number: usize, role: Role) -> Registration {
    let registration = table.add_connection([127, 0, 0, 1].into());
    let mut key = PublicKey([0; 32]);
    key.0[..size_of::<usize>()].copy_from_slice(&key_number.to_le_bytes());
    registration
        .0
        .assign_caller(Caller { key, role, deadline: std::time::Instant::now() })
        .unwrap();
    registration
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
    let _calls: Vec<_> = connections[..31].iter().map(|it| Call::open(it.0.clone())).collect();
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
        connection.0.update_state(|state| state.unsent_bytes += byte_count);
        assert!(table.total_bytes.load(Relaxed) <= MAX_TOTAL_BYTES);
    }
    assert!(!list_closed_indexes(&connections).contains(&0));
    drop(connections);
    assert_eq!((table.total_bytes.load(Relaxed), table.state.lock().owners.len()), (0, 0));
}

#[test]
fn input_counts_only_behind_an_unread_response() {
    let table = Arc::default();
    let connections: Vec<_> = (0..8).map(|_| open_connection(&table, 0, Role::Auditor)).collect();
    connections.iter().for_each(|connection| connection.0.record_input(1 << 30));
    assert_eq!(table.total_bytes.load(Relaxed), 0);
    for connection in &connections {
        connection.0.update_state(|state| state.unsent_bytes += 1);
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
        let _charges = Vec::from_iter(
            holders.iter().map(|it| it.0.clone().retain_bytes(MAX_TOTAL_BYTES / key_count)),
        );
        assert_eq!(table.total_bytes.load(Relaxed), MAX_TOTAL_BYTES);

        // The first call of a connection is opened before its token is checked.
        let others = [
            table.add_connection([127, 0, 0, 2].into()),
            open_connection(&table, key_count, build_client_role(0)),
        ];
        let _call = Call::open(others[0].0.clone());
        let _charge = others[1].0.clone().retain_bytes(1 << 20);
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
    let _call = Call::open(connections[0].0.clone());
    let _replacement = open_next(0);
    assert_eq!(list_closed_indexes(&connections), [1]);
}
