//! The logged commit certificates whose blocks are not built yet.

use std::collections::btree_map::{BTreeMap, Values};

use kiravale_kernel::Verified;
use kiravale_types::{Epoch, VoteCertificate};

/// At this count a new certificate replaces another. Only the vote log's can exceed it.
const MAX_CERTIFICATE_COUNT: usize = 1024;

type Slot = (Epoch, u64);

/// Slot order is chain order.
#[derive(Default)]
pub(super) struct PendingCertificates(BTreeMap<Slot, Verified<VoteCertificate>>);

impl PendingCertificates {
    /// Keeps a certificate from the vote log, whose size bounds their number.
    pub fn restore_certificate(&mut self, certificate: Verified<VoteCertificate>) {
        self.0.entry(certificate.body.get_slot()).or_insert(certificate);
    }

    /// Returns whether `certificate` is new and is kept.
    ///
    /// A certificate commits the ancestors of its block, so a full table evicts one from its middle.
    /// It keeps the lowest ones, which commit next, the highest one, and the highest of each epoch up
    /// to `instance_epoch`, from which the rules and the abort history (A3) count.
    pub fn insert_certificate(
        &mut self,
        certificate: Verified<VoteCertificate>,
        instance_epoch: Epoch,
    ) -> bool {
        let slot = certificate.body.get_slot();
        if self.contains_slot(slot) {
            return false;
        }
        self.0.insert(slot, certificate);
        if self.0.len() > MAX_CERTIFICATE_COUNT {
            let mut pairs = self.0.keys().rev().skip(1).zip(self.0.keys().rev());
            let evicted = pairs.find(|(slot, next)| slot.0 == next.0 || slot.0 > instance_epoch);
            if let Some((&evicted_slot, _)) = evicted {
                self.0.remove(&evicted_slot);
            }
        }
        self.contains_slot(slot)
    }

    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.0.contains_key(&slot)
    }

    pub fn get_highest_certificate(&self, epoch: Epoch) -> Option<&Verified<VoteCertificate>> {
        Some(self.0.range((epoch, 0)..=(epoch, u64::MAX)).next_back()?.1)
    }

    pub fn iter_certificates(&self) -> Values<'_, Slot, Verified<VoteCertificate>> {
        self.0.values()
    }

    /// Removes the certificates up to and including `slot`.
    pub fn prune_certificates(&mut self, slot: Slot) {
        self.0.extract_if(..=slot, |_, _| true).for_each(drop);
    }

    pub fn count_items(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::{Digest, Vote, VoteKind};

    use super::*;

    fn insert_slot(table: &mut PendingCertificates, epoch: u64, round: u64) -> bool {
        let (kind, epoch) = (VoteKind::Finalize, Epoch(epoch));
        let body = Vote { kind, epoch, round, digest: Digest::ZERO };
        let certificate = VoteCertificate { body, signatures: Vec::new() };
        table.insert_certificate(Verified::restore(certificate.into()), Epoch(1))
    }

    #[test]
    fn full_table_keeps_the_certificates_that_progress_needs() {
        let mut table = PendingCertificates::default();
        assert!((1..=3000).all(|round| insert_slot(&mut table, 2, round)));
        assert!(insert_slot(&mut table, 0, 7) && !insert_slot(&mut table, 0, 7));
        assert!(!insert_slot(&mut table, 2, 2000), "an evicted certificate is no progress");
        assert!((3..3000).all(|epoch| insert_slot(&mut table, epoch, 1)));
        assert_eq!(table.count_items(), MAX_CERTIFICATE_COUNT);
        for (epoch, round) in [(0, 7), (2, 1), (2999, 1)] {
            assert!(table.contains_slot((Epoch(epoch), round)));
        }
    }

    #[test]
    fn full_table_keeps_the_highest_certificate_of_the_current_epoch() {
        let mut table = PendingCertificates::default();
        for epoch in [1, 2] {
            assert!((1..=3000).all(|round| insert_slot(&mut table, epoch, round)));
        }
        assert_eq!(table.get_highest_certificate(Epoch(1)).unwrap().body.round, 3000);
    }
}
