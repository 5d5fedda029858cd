//! Two honest sessions on a path with jumbo frames.

use kiravale_network::session::{Datagrams, LinkCounters, Session, SessionOptions};

#[test]
fn receiver_accepts_every_chunk_length_after_one_burst_of_loss() {
    let mut failures = Vec::new();
    for (mtu, lost_count) in
        [1500, 9000].into_iter().flat_map(|mtu| [0, 1, 2, 3, 8].map(|it| (mtu, it)))
    {
        let refused: Vec<_> = (1..=375)
            .step_by(11)
            .filter_map(|kb| Some((kb, send_after_loss(mtu, lost_count, kb * 1000).err()?)))
            .collect();
        if let Some(((first_kb, error), (last_kb, _))) = refused.first().zip(refused.last()) {
            let count = refused.len();
            failures.push(format!(
                "mtu={mtu} lost_count={lost_count}: {count} lengths, {first_kb} to {last_kb} kB: {error}"
            ));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

fn send_after_loss(mtu: usize, lost_count: u64, chunk_bytes: usize) -> std::io::Result<()> {
    let options = SessionOptions { mtu, ..SessionOptions::new(4 << 20) };
    let [mut sender, mut receiver] =
        [(); 2].map(|()| Session::new(options, LinkCounters::default()));
    let mut packet_number = 0;
    let mut deliver_datagrams =
        |sender: &mut Session, mut datagrams: Datagrams, lost_count: u64| {
            for (index, [_, plaintext, _]) in (0..).zip(datagrams.iter_parts_mut()) {
                if index >= lost_count {
                    receiver.handle_packet(packet_number, plaintext)?;
                }
                packet_number += 1;
            }
            for _ in 0..10 {
                while receiver.has_queued_parity() {
                    receiver.apply_parity()?;
                }
                while receiver.poll_chunk().is_some() {}
                receiver.handle_tick()?;
                while let Some(record) = receiver.poll_record() {
                    sender.handle_record(record.encode())?;
                }
                while let Some(record) = sender.poll_record() {
                    receiver.handle_record(record.encode())?;
                }
            }
            std::io::Result::Ok(())
        };
    let probes = sender.poll_datagrams().unwrap();
    deliver_datagrams(&mut sender, probes, 0).unwrap();
    for (chunk_bytes, lost_count) in [(30_000, lost_count), (chunk_bytes, 0)] {
        assert!(sender.is_using_datagrams());
        let mut datagrams = Datagrams::default();
        let chunk = vec![1; chunk_bytes.min(sender.get_max_chunk_bytes())];
        sender.send_chunk(vec![chunk.into()], false, &mut datagrams);
        deliver_datagrams(&mut sender, datagrams, lost_count)?;
    }
    Ok(())
}
