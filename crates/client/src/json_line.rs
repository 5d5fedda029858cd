//! JSON that is one line for every consumer.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

/// JSON permits these unescaped, but line iterators such as Python's `splitlines` end a line there.
const UNICODE_LINE_ENDS: [char; 3] = ['\u{85}', '\u{2028}', '\u{2029}'];

struct SingleLineFormatter;

/// Writes `value` as compact JSON in which every Unicode line end is escaped.
pub fn write_single_line_json(
    output: impl Write,
    value: &impl Serialize,
) -> serde_json::Result<()> {
    value.serialize(&mut Serializer::with_formatter(output, SingleLineFormatter))
}

impl Formatter for SingleLineFormatter {
    fn write_string_fragment<W: ?Sized + Write>(
        &mut self,
        output: &mut W,
        mut text: &str,
    ) -> io::Result<()> {
        while !text.is_ascii()
            && let Some(offset) = text.find(UNICODE_LINE_ENDS)
        {
            let mut characters = text[offset..].chars();
            let line_end = characters.next().expect("`find` has matched it");
            write!(output, "{}\\u{:04x}", &text[..offset], u32::from(line_end))?;
            text = characters.as_str();
        }
        output.write_all(text.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_ends_are_escaped_and_other_characters_are_not() {
        let (text, mut json) = ("\u{2028}ü\u{85}\u{2029}\n€a", Vec::new());
        write_single_line_json(&mut json, &text).unwrap();
        assert_eq!(str::from_utf8(&json).unwrap(), r#""\u2028ü\u0085\u2029\n€a""#);
        assert_eq!(serde_json::from_slice::<String>(&json).unwrap(), text);
    }
}
