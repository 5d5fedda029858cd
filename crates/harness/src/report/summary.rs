//! The text form of a report. Its last lines hold the headline figures.

use std::fmt::{self, Display, Formatter};

use super::{
    CatchUp, ConvictionReport, Injection, IntervalReport, ModeSwitchReport, Report, ScheduleLag,
    TrendWindow,
};

/// The number of faults, switches or catch-ups that are listed. The report holds all.
const MAX_LISTED_COUNT: usize = 12;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_list(formatter, &self.faults)?;
        write_list(formatter, &self.mode_switches)?;
        write_list(formatter, &self.convictions)?;
        let delays = self.verdict.flags.iter().filter_map(|flag| flag.delay_s);
        if let Some(delay_s) = delays.reduce(f64::max) {
            writeln!(formatter, "longest time from a false response to its flag: {delay_s:.2} s")?;
        }
        if !self.faults.is_empty() {
            let time_s = self.verdict.max_resume_time_s;
            writeln!(
                formatter,
                "longest time to certify a new request after a fault: {time_s:.2} s"
            )?;
        }
        let blockers = self.blockers.iter().map(|it| format!("BFT mode at the end: {it}"));
        write_list(formatter, &blockers.collect::<Vec<_>>())?;
        write_list(formatter, &self.catch_ups)?;
        let ScheduleLag { p50_ms, p99_ms, max_ms } = self.schedule_lag;
        writeln!(formatter, "schedule lag: p50 {p50_ms:.1}, p99 {p99_ms:.1}, max {max_ms:.1} ms")?;
        for (index, phase) in self.phases.iter().enumerate() {
            writeln!(formatter, "phase {index}: {phase}")?;
        }
        write_list(formatter, &self.trend)?;
        write!(
            formatter,
            "{} {:?}: certified {} of {}, mode switches {}, max commit gap {:.2} s, violations {}",
            if self.list_failures().is_empty() { "PASS" } else { "FAIL" },
            self.workload,
            self.certified_count,
            self.offered_count,
            self.mode_switches.len(),
            self.verdict.max_commit_gap_s,
            self.verdict.violations.len(),
        )
    }
}

impl Display for IntervalReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999] = [self.p50_ms, self.p99_ms, self.p999_ms].map(format_latency);
        write!(
            formatter,
            "offered {:.0} tx/s, goodput {:.0} tx/s, p50 {p50} ms, p99 {p99} ms, p999 {p999} ms, \
             validators {:.1} cores, generator {:.1} cores, max RSS {:.0} MB",
            self.offered_tx_s,
            self.goodput_tx_s,
            self.validator_cpu_cores,
            self.generator_cpu_cores,
            self.max_validator_rss_mb,
        )?;
        let window = self.min_goodput_window;
        window.map_or(Ok(()), |window| write!(formatter, ", lowest 5 s {window}"))
    }
}

impl Display for TrendWindow {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "medians from {:.0} s: p50 {} ms, validators {:.2} cores, max RSS {:.0} MB, \
             max file descriptors {}",
            self.start_s,
            format_latency(self.p50_ms),
            self.validator_cpu_cores,
            self.max_validator_rss_mb,
            self.max_validator_file_descriptor_count,
        )
    }
}

impl Display for Injection {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "fault at {:.2} s: {}, ", self.at_s, self.kind)?;
        let validators: Vec<_> = self.validators.iter().map(|validator| validator.0).collect();
        match self.operation_count {
            Some(count) => write!(formatter, "{count} operations"),
            None => write!(formatter, "validators {validators:?}"),
        }
    }
}

impl Display for ModeSwitchReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { at_s, to, in_flight_count, cause, .. } = self;
        write!(formatter, "switch at {at_s:.2} s: to {to}, {in_flight_count} requests in flight")?;
        cause.as_ref().map_or(Ok(()), |cause| write!(formatter, ", cause {cause}"))
    }
}

impl Display for ConvictionReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { validator, offense, at_s, cleared_at_s } = self;
        write!(formatter, "flag at {at_s:.2} s: validator {validator} {offense}")?;
        cleared_at_s.map_or(Ok(()), |time_s| write!(formatter, ", cleared at {time_s:.2} s"))
    }
}

impl Display for CatchUp {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { validator, at_s, bytes, duration_s, .. } = self;
        let megabytes = *bytes as f64 / 1e6;
        write!(
            formatter,
            "catch-up at {at_s:.2} s: validator {validator}, {megabytes:.1} MB in {duration_s:.2} s"
        )
    }
}

fn format_latency(latency_ms: Option<f64>) -> String {
    latency_ms.map_or("-".to_owned(), |latency_ms| format!("{latency_ms:.1}"))
}

fn write_list(formatter: &mut Formatter<'_>, items: &[impl Display]) -> fmt::Result {
    items.iter().take(MAX_LISTED_COUNT).try_for_each(|item| writeln!(formatter, "{item}"))?;
    match items.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => Ok(()),
        omitted_count => writeln!(formatter, "... and {omitted_count} more"),
    }
}
