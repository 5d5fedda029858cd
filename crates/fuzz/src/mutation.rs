//! Mutations of raw inputs, and of single fields of an encoded value.

use std::io;
use std::ops::Range;

use arbitrary::{Arbitrary, Unstructured};
use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::encoding::decode;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Fragments that keep a text format or a protobuf message well formed.
const TOKENS: [&[u8]; 9] = [
    b"18446744073709551615",
    b"-1",
    b"1e999",
    b"\"\"",
    b"null",
    b"[[[[[[[[",
    b"\\u0000",
    "\u{feff}".as_bytes(),
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
];

/// A change to a little-endian integer.
#[derive(Debug, Clone, Copy, Arbitrary)]
pub enum IntegerEdit {
    Add(i8),
    /// Negative values are those just below the maximum.
    SetSmall(i8),
    SetPowerOfTwo(u8),
    SetZero,
    SetMaximum,
}

/// A change to one primitive field of a value.
#[derive(Debug, Clone, Copy, Arbitrary)]
pub struct FieldEdit {
    field_index: u8,
    edit: IntegerEdit,
}

/// Borsh writes each primitive field with one call, which reveals the field boundaries.
#[derive(Default)]
struct FieldRecorder {
    bytes: Vec<u8>,
    fields: Vec<Range<usize>>,
}

/// Returns one of `seeds` with one to three random changes.
pub fn mutate_input(seeds: &[Vec<u8>], rng: &mut impl Rng) -> Vec<u8> {
    let mut input = seeds.choose(rng).expect("a target has a seed").clone();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=input.len());
        let end = input.len().min(start + (1 << rng.random_range(0..4)));
        match rng.random_range(0..12) {
            0 => input.truncate(start),
            1 => drop(input.drain(start..end)),
            2 => drop(input.splice(start..end, TOKENS.choose(rng).unwrap().iter().copied())),
            3 => {
                let other = seeds.choose(rng).unwrap();
                let fragment = &other[rng.random_range(0..=other.len())..];
                input.splice(start..start, fragment.iter().copied().take(rng.random_range(1..200)));
            }
            4 => rng.fill_bytes(&mut input[start..end]),
            _ => parse_program::<IntegerEdit>(&rng.random::<[u8; 8]>())
                .iter()
                .take(1)
                .for_each(|edit| edit.apply_to(&mut input[start..end])),
        }
    }
    input
}

/// Interprets any bytes as a sequence of steps.
pub fn parse_program<'a, T: Arbitrary<'a>>(input: &'a [u8]) -> Vec<T> {
    let mut input = Unstructured::new(input);
    std::iter::from_fn(|| if input.is_empty() { None } else { input.arbitrary().ok() }).collect()
}

/// Returns fixed random inputs, for a target that accepts any bytes.
pub fn generate_programs(program_count: u64, program_bytes: usize) -> Vec<Vec<u8>> {
    let generate = |seed| ChaCha8Rng::seed_from_u64(seed).random_iter().take(program_bytes);
    (0..program_count).map(|seed| generate(seed).collect()).collect()
}

/// Applies `edit` to the encoding of `value`, unless the result does not decode.
pub fn edit_field<T: BorshSerialize + BorshDeserialize>(value: &mut T, edit: &FieldEdit) {
    let mut recorder = FieldRecorder::default();
    value.serialize(&mut recorder).unwrap();
    let field = recorder.fields[usize::from(edit.field_index) % recorder.fields.len()].clone();
    edit.edit.apply_to(&mut recorder.bytes[field]);
    if let Ok(edited) = decode(&recorder.bytes) {
        *value = edited;
    }
}

impl IntegerEdit {
    /// Edits at most the first 8 bytes of `field`.
    pub fn apply_to(self, field: &mut [u8]) {
        let width = field.len().min(8);
        let mut bytes = [0; 8];
        bytes[..width].copy_from_slice(&field[..width]);
        let value = match self {
            Self::Add(delta) => u64::from_le_bytes(bytes).wrapping_add_signed((delta % 5).into()),
            Self::SetSmall(value) => i64::from(value % 10) as u64,
            Self::SetPowerOfTwo(exponent) => 1 << (usize::from(exponent) % (8 * width).max(1)),
            Self::SetMaximum => u64::MAX,
            Self::SetZero => 0,
        };
        field[..width].copy_from_slice(&value.to_le_bytes()[..width]);
    }
}

impl io::Write for FieldRecorder {
    fn write(&mut self, field: &[u8]) -> io::Result<usize> {
        self.fields.push(self.bytes.len()..self.bytes.len() + field.len());
        self.bytes.extend_from_slice(field);
        Ok(field.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
