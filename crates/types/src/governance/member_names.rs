//! The member names that a stream name or a list of writers cannot tell apart (G8).

use std::collections::BTreeSet;

/// The rule of [`list_ambiguous_names`], for error messages.
pub const AMBIGUOUS_NAME_RULE: &str = "no name may start with another member's name and a slash, \
    be a comma-separated list of other members' names, or be `anyone`, `nobody` or `unchanged`";
/// The values of `--writers` that name no member.
const WRITER_KEYWORDS: [&str; 3] = ["anyone", "nobody", "unchanged"];

/// Returns those of `names` that also have another meaning, as the `MEMBER` of `@MEMBER/NAME` or as a
/// list of writers. A further name removes none from the result.
pub fn list_ambiguous_names<'a>(names: impl IntoIterator<Item = &'a str>) -> Vec<&'a str> {
    let names = BTreeSet::from_iter(names);
    let is_ambiguous = |name: &&str| {
        name.match_indices('/').any(|(index, _)| names.contains(&name[..index]))
            || name.split(',').map(str::trim).all(|part| part != *name && names.contains(part))
            || WRITER_KEYWORDS.iter().any(|keyword| name.trim().eq_ignore_ascii_case(keyword))
    };
    names.iter().copied().filter(is_ambiguous).collect()
}
