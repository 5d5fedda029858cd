//! S1, T3: the checks of this validator's stored ledger, and its reports of damage.

use std::time::Duration;

use kiravale_types::{ChainState, Epoch, Height, Position, PositionRange, Timestamp};

use super::suspicion::MAX_RANGE_COUNT;
use crate::dissemination::Environment;
use crate::policy::{CHECK_INTERVAL, DAMAGE_REPORT_INTERVAL};
use crate::{Action, CheckRequest, DamageReport, Message, Recipient};

#[derive(Default)]
pub(crate) struct OwnLedger {
    /// The damage since the last optimistic epoch began.
    report: Option<DamageReport>,
    report_at: Duration,
    /// Counts the reports of damage and of repair.
    change_count: u64,
    running_check: Option<RunningCheck>,
    check_at: Duration,
    has_check_failed: bool,
    /// The causes that the last re-read has answered.
    reread_causes: RereadCauses,
    /// Counts the re-reads that have begun.
    reread_count: u64,
}

/// The events after which the ledger must be re-read. No check answers the default.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct RereadCauses {
    epoch: Option<Epoch>,
    rejoin_epoch: Option<Epoch>,
    flag_position: Option<Position>,
    change_count: u64,
}

struct RunningCheck {
    started_at: Timestamp,
    is_match_due: bool,
    causes: RereadCauses,
}

impl OwnLedger {
    pub fn is_damaged(&self) -> bool {
        self.report.as_ref().is_some_and(|report| !report.is_repaired)
    }

    pub fn has_check_failed(&self) -> bool {
        self.has_check_failed
    }

    /// Returns whether damage was found since the last optimistic epoch began, or is unrepaired.
    pub fn has_report(&self) -> bool {
        self.report.is_some()
    }

    pub fn record_damage(&mut self, env: &Environment, range: PositionRange) {
        let report = self.report.get_or_insert_default();
        let is_listed = report.ranges.contains(&range);
        if is_listed && !report.is_repaired {
            return;
        }
        if !is_listed {
            if report.ranges.len() == MAX_RANGE_COUNT {
                report.ranges.remove(0);
            }
            report.ranges.push(range);
        }
        // The clock makes the serial differ from those of earlier processes.
        report.serial = env.now.wall.0.max(report.serial + 1);
        report.is_repaired = false;
        self.record_change();
    }

    pub fn record_repair(&mut self) {
        if let Some(report) = &mut self.report {
            report.is_repaired = true;
            self.record_change();
        }
    }

    /// Forgets damage whose repair a whole re-read has confirmed. Other damage aborts the new epoch.
    pub fn handle_seal(&mut self) {
        let is_reread = self.reread_causes.change_count == self.change_count;
        self.report.take_if(|report| report.is_repaired && is_reread);
    }

    pub fn poll_report(&mut self, env: &mut Environment) {
        if let Some(report) = &self.report
            && env.is_interval_due(&mut self.report_at, DAMAGE_REPORT_INTERVAL)
        {
            env.send(Recipient::All, Message::DamageReport(report.clone()));
        }
    }

    /// `rejoin_epoch` is the epoch of this validator's last Rejoin.
    pub(super) fn get_causes(
        &self,
        env: &Environment,
        committed: &ChainState,
        rejoin_epoch: Option<Epoch>,
    ) -> RereadCauses {
        let flag = committed.validators[env.config.own_index.as_usize()].conduct.flag;
        RereadCauses {
            epoch: Some(committed.epoch),
            rejoin_epoch,
            flag_position: flag.map(|flag| flag.position),
            change_count: self.change_count,
        }
    }

    pub(super) fn is_reread_required(&self, causes: RereadCauses) -> bool {
        causes != self.reread_causes
    }

    /// Starts a check if one is due and can succeed. A whole re-read is slow, so it starts at once,
    /// but a Match needs a check that began while `is_match_due`, shortly before a seal.
    pub(super) fn poll_check(
        &mut self,
        env: &mut Environment,
        causes: RereadCauses,
        is_match_due: bool,
    ) {
        let is_reread = self.is_reread_required(causes);
        let is_first_attempt = is_reread && !self.has_check_failed;
        if self.running_check.is_none()
            && !self.is_damaged()
            && (is_first_attempt
                || (is_match_due || is_reread)
                    && env.is_interval_due(&mut self.check_at, CHECK_INTERVAL))
        {
            self.running_check =
                Some(RunningCheck { started_at: env.now.wall, is_match_due, causes });
            self.reread_count += u64::from(is_reread || self.has_check_failed);
            env.count_branch(if is_reread { "ledger_reread" } else { "ledger_check" });
            env.push_action(Action::CheckLedger(CheckRequest { reread_number: self.reread_count }));
        }
    }

    /// Ends the running check, which reached `height` or failed. It returns the check's epoch and
    /// start if it justifies a Match: no cause of a re-read has arisen since it began.
    pub(super) fn finish_check(
        &mut self,
        height: Option<Height>,
        committed: &ChainState,
        causes: RereadCauses,
    ) -> Option<(Epoch, Timestamp)> {
        let check = self.running_check.take()?;
        self.has_check_failed = height.is_none();
        // A block that the core has not committed yet could hold a flag.
        let is_known = height? <= committed.header.height;
        self.reread_causes = check.causes;
        (is_known && check.is_match_due && check.causes == causes)
            .then_some((committed.epoch, check.started_at))
    }

    fn record_change(&mut self) {
        self.change_count += 1;
        self.report_at = Duration::ZERO;
    }
}
