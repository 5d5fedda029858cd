use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::example::EXAMPLE;
use super::*;

const RANDOM_FAULTS: &str = r#"
[random_faults]
at_s = 1
interval_s = 5
count = 4
choices = [
  { kind = "crash", target = ["random:1"], duration_s = 1 },
  { kind = "pause", target = ["random:1"], duration_s = 1 },
]
[clients]"#;

fn get_workload_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn parse_edited(original: &str, replacement: &str) -> Result<Workload> {
    assert!(EXAMPLE.contains(original), "the example lacks {original:?}");
    Workload::parse(&EXAMPLE.replacen(original, replacement, 1), Path::new(""))
}

#[test]
fn parses_every_bundled_workload() {
    let directories = ["", "promises", "tampering"].map(|name| get_workload_directory().join(name));
    let entries = directories.iter().flat_map(|directory| std::fs::read_dir(directory).unwrap());
    let paths: Vec<_> = (entries.map(|entry| entry.unwrap().path()))
        .filter(|path| path.extension().is_some_and(|extension| extension == "toml"))
        .collect();
    assert!(paths.len() >= 13);
    for path in paths {
        let workload = Workload::read_file(&path).unwrap();
        assert!(workload.name.ends_with(path.file_stem().unwrap().to_str().unwrap()), "{path:?}");
    }
}

#[test]
fn parses_the_keys_of_the_schema_example() {
    let path = get_workload_directory().join("schema_example.toml");
    let workload = Workload::read_file(&path).unwrap();
    assert_eq!(workload.topology.get_validator_count(), 31);
    assert_eq!(workload.topology.get_site(ValidatorIndex(15)), 0);
    assert_eq!(workload.topology.get_site(ValidatorIndex(16)), 1);
    assert_eq!(workload.get_link_mbit_s(), Some(700.0));
    let restart_spread_s = Seconds(Duration::from_secs(3));
    assert_eq!(workload.faults[0].kind, FaultKind::PowerLoss { restart_spread_s });
    assert_eq!(workload.faults[0].target, [Selector::Leader, Selector::Random(2)]);
    let origin = Box::new(Selector::Validator(ValidatorIndex(2)));
    assert_eq!(workload.faults[5].target, [Selector::Nearest(1, origin)]);
    let FaultKind::Byzantine(byzantine) = &workload.faults[13].kind else { panic!("wrong kind") };
    assert_eq!(byzantine.honest_split, Some([15, 15]));
    assert!(byzantine.check_unused_keys().is_err());
}

#[test]
fn the_seed_orders_the_random_faults_and_keeps_their_mix() {
    let mut workload = parse_edited("[clients]", RANDOM_FAULTS).unwrap();
    let (original, mut orders) = (workload.clone(), BTreeSet::new());
    for seed in 0..20 {
        workload.apply_seed(seed).unwrap();
        let times_s: Vec<_> = workload.faults.iter().map(|it| it.at_s.0.as_secs()).collect();
        assert_eq!(times_s, [8, 1, 6, 11, 16]);
        let kinds: Vec<_> = workload.faults[1..].iter().map(|it| it.kind.get_name()).collect();
        assert!(kinds[0] != kinds[1] && kinds[2] != kinds[3], "{kinds:?}");
        orders.insert(kinds);
    }
    assert_eq!(orders.len(), 4);
    workload.apply_seed(original.seed).unwrap();
    assert_eq!(workload, original);

    for (original, replacement, expected) in [
        ("count = 4", "count = 7", "at_s is 31s"),
        ("\"pause\"", "\"pause\", at_s = 1", "random_faults: choices[1]: a choice takes no at_s"),
    ] {
        let result = parse_edited("[clients]", &RANDOM_FAULTS.replace(original, replacement));
        let message = format!("{:#}", result.unwrap_err());
        assert!(message.contains(expected), "{replacement:?} gave {message:?}");
    }
}

#[test]
fn accepts_equivalent_spellings() {
    let expected = Workload::build_example();
    assert_eq!(parse_edited("count = 70", "count = 7e1").unwrap(), expected);
    assert_eq!(parse_edited("at_s = 8", "at_s = 8.0").unwrap(), expected);
    assert_eq!(parse_edited("[clients]", "[expect]\nanything = 1\n[clients]").unwrap(), expected);
    let windows_text = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"));
    assert_eq!(Workload::parse(&windows_text, Path::new("")).unwrap(), expected);
}

#[test]
fn names_the_cause_of_each_error() {
    let cases = [
        ("seed = 7", "sead = 7", "unknown field `sead`"),
        ("seed = 7", "link_capacity_percent = 70", "needs topology.validator_mbit_s"),
        ("seed = 7", "link_capacity_percent = 0", "link_capacity_percent must be above 0"),
        ("seed = 7", "link_capacity_percent = 101", "expected 0 to 100"),
        ("jitter_ms", "jiter_ms", "unknown field `jiter_ms`"),
        ("at_s = 8", "at_s = 8\none_way = true", "fault[0]: unknown field `one_way`"),
        ("\"crash\"", "\"replay_requests\"\nrte = 1", "unknown field `rte`"),
        ("\"crash\"", "\"reboot\"", "unknown variant `reboot`"),
        ("\"crash\"", "\"flap\"\ndown_s = [1, 2]", "flap needs up_s or a trigger"),
        ("\"crash\"", "\"flap\"\ndown_s = [2, 1]", "min 2s above max 1s"),
        ("\"crash\"", "\"stalled_readers\"", "must be clients:K"),
        ("\"crash\"", "\"add_validator\"", "as target = [\"validator:6\"]"),
        ("\"crash\"", "\"remove_validator\"", "as target = [\"validator:6\"]"),
        ("count = 70", "count = 70.5", "clients.count"),
        ("count = 70", "count = 0", "clients.count is 0"),
        ("rate = 1000", "rate = -1", "value is -1"),
        ("rate = 1000", "rate = nan", "value is NaN"),
        ("loss_percent = 0.1", "loss_percent = 101", "expected 0 to 100"),
        ("duration_s = 30", "duration_s = 20", "the load phases last 30 s"),
        ("bytes = 200", "bytes = 300000", "payload[0].bytes is 300000"),
        ("[3, 3, 1]", "[1, 1, 1]", "validators_per_site totals 3"),
        ("[80, 2, 150]", "[80, 2]", "3 rows of 3 elements"),
        ("\"leader\"", "\"validator:7\"", "validator:7 is out of range"),
        ("\"leader\"", "\"nearest:1:site:north\"", "unknown site \"north\""),
        ("\"leader\"", "\"fault:first\"", "no fault has the label \"first\""),
        ("\"leader\"", "\"leaders\"", "unknown selector \"leaders\""),
        ("at_s = 8", "at_s = 30", "at_s is 30s"),
        ("at_s = 8", "at_s = 8\nrepeat_count = 2", "needs repeat_interval_s"),
        ("at_s = 8", "at_s = 8\ntrigger = \"catch_up_percent\"", "trigger_value is required"),
    ];
    for (original, replacement, expected) in cases {
        let message = format!("{:#}", parse_edited(original, replacement).unwrap_err());
        assert!(message.contains(expected), "{replacement:?} gave {message:?}");
    }
}
