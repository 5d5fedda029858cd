//! A sliding-window erasure code, in the manner of RFC 8681.
//!
//! A parity symbol is a polynomial over GF(2^16), evaluated at one point. Its coefficients are the
//! source symbols of a window, padded with zeros. The windows overlap, so later parity symbols
//! restore a burst of loss for which those of its own chunk are too few.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::LazyLock;

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GfElement, tables};

/// The length of a parity symbol is a multiple of this.
pub(super) const BLOCK_BYTES: usize = 64;
/// A decoder keeps at most this many source symbols, and this many bytes of them.
const MAX_SOURCE_COUNT: u64 = 512;
const MAX_SOURCE_BYTES: usize = 2 << 20;
/// The limit of a decoder's equations, of the unknowns in each, and of its queued parity symbols.
const MAX_EQUATION_COUNT: usize = 32;
/// The limit of the equations' count times their greatest length, and so of the work to add one.
const MAX_EQUATION_BYTES: usize = 256 << 10;
/// The encoder cycles through this many points, whose multiplication tables stay in the cache.
const POINT_COUNT: u16 = 64;
/// Consecutive points have a constant ratio, so consecutive equations form a Vandermonde matrix.
const POINT_LOG_STEP: u16 = 1021;

static ENGINE: LazyLock<DefaultEngine> = LazyLock::new(DefaultEngine::new);

/// A linear combination of consecutive source symbols.
pub(super) struct ParitySymbol {
    /// The numbers of the source symbols. The last one is the constant term.
    pub window: Range<u64>,
    /// The discrete logarithm of the point.
    pub point_log: u16,
    pub value: FieldVector,
}

/// Field elements in the layout of `reed_solomon_simd`, followed by any number of implicit zeros.
#[derive(Clone, Default)]
pub(super) struct FieldVector(Vec<[u8; BLOCK_BYTES]>);

/// Adds each source symbol to the parity symbols that will cover it, and so keeps none.
#[derive(Default)]
pub(super) struct Encoder {
    next_number: u64,
    point_index: u16,
    open_symbols: VecDeque<ParitySymbol>,
    /// The allocation for the next parity symbol.
    spare_value: FieldVector,
}

/// Stands for a source symbol whose bytes the caller of a [`Decoder`] stores.
pub(super) trait SourceKey: Copy {
    /// Returns the length of the symbol.
    fn get_symbol_bytes(&self) -> usize;
}

/// Restores source symbols by Gauss-Jordan elimination.
#[derive(Default)]
pub(super) struct Decoder<K> {
    /// The source symbols from `first_number`.
    sources: VecDeque<Option<K>>,
    first_number: u64,
    source_bytes: usize,
    /// No parity symbol of a later chunk starts before it.
    newest_window: Range<u64>,
    queued_parity: VecDeque<ParitySymbol>,
    /// By their first unknown, which has the coefficient 1 and occurs in no other equation.
    equations: BTreeMap<u64, Equation>,
}

/// The missing source symbols, each times its coefficient, add up to `value`.
struct Equation {
    coefficients: BTreeMap<u64, GfElement>,
    value: FieldVector,
}

impl Encoder {
    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    /// Lets at least `parity_count` parity symbols cover the next source symbol.
    pub fn open_parity_symbols(&mut self, parity_count: usize) {
        while self.open_symbols.len() < parity_count {
            self.point_index = self.point_index % POINT_COUNT + 1;
            self.open_symbols.push_back(ParitySymbol {
                window: self.next_number..self.next_number,
                point_log: self.point_index * POINT_LOG_STEP,
                value: std::mem::take(&mut self.spare_value),
            });
        }
    }

    /// Adds the concatenation of `parts`.
    pub fn add_source(&mut self, parts: &[&[u8]]) {
        self.next_number += 1;
        for parity in &mut self.open_symbols {
            parity.window.end = self.next_number;
            parity.value.multiply_elements(parity.point_log);
            parity.value.add_parts(parts);
        }
    }

    /// Closes the oldest parity symbol, if it has 1 to `max_bytes` bytes.
    pub fn take_parity(&mut self, max_bytes: usize) -> Option<ParitySymbol> {
        self.open_symbols.pop_front_if(|it| (1..=max_bytes).contains(&it.value.as_bytes().len()))
    }

    /// Reuses the allocation of a result of [`Encoder::take_parity`].
    pub fn recycle_parity(&mut self, parity: ParitySymbol) {
        self.spare_value = parity.value;
        self.spare_value.0.clear();
    }

    pub fn discard_parity(&mut self) {
        self.open_symbols.clear();
    }
}

impl<K: SourceKey> Decoder<K> {
    /// Returns whether [`Decoder::restore_sources`] has work.
    pub fn has_queued_parity(&self) -> bool {
        !self.queued_parity.is_empty() || self.equations.values().any(Equation::is_solved)
    }

    /// Returns the oldest source symbol that [`Decoder::restore_sources`] may read.
    pub fn find_first_source(&self) -> Option<K> {
        self.sources.iter().find_map(|key| *key)
    }

    pub fn add_source(&mut self, number: u64, key: K, symbol: &[u8]) {
        let min_number = number.saturating_sub(MAX_SOURCE_COUNT - 1);
        self.discard_sources(min_number);
        self.equations.retain(|&first_unknown, _| first_unknown >= min_number);
        if self.equations.values().any(|it| it.coefficients.contains_key(&number)) {
            self.insert_equation(Equation {
                coefficients: [(number, 1)].into(),
                value: FieldVector::new(symbol),
            });
        }
        let Some(index) = number.checked_sub(self.first_number) else { return };
        let index = index as usize;
        self.sources.resize(self.sources.len().max(index + 1), None);
        self.source_bytes += key.get_symbol_bytes();
        self.source_bytes -= self.sources[index].replace(key).map_or(0, |it| it.get_symbol_bytes());
        while self.source_bytes > MAX_SOURCE_BYTES {
            self.discard_sources(self.first_number + 1);
        }
        // A chunk's parity precedes its last source symbol.
        while self.queued_parity.back().is_some_and(|it| self.count_missing(&it.window) == 0) {
            self.queued_parity.pop_back();
        }
    }

    /// Queues the parity symbol if a source symbol of `window` is missing.
    pub fn add_parity(&mut self, window: Range<u64>, point_log: u16, bytes: &[u8]) {
        if window.end > self.newest_window.end {
            let previous = std::mem::replace(&mut self.newest_window, window.clone());
            let queued_starts = self.queued_parity.iter().map(|parity| parity.window.start);
            self.discard_sources(queued_starts.fold(previous.start, u64::min));
        }
        let window_bytes = (window.end - window.start) as usize * bytes.len();
        if window_bytes <= MAX_SOURCE_BYTES
            && self.count_missing(&window) > 0
            && self.queued_parity.len() < MAX_EQUATION_COUNT
        {
            let value = FieldVector::new(bytes);
            self.queued_parity.push_back(ParitySymbol { window, point_log, value });
        }
    }

    /// Applies one queued parity symbol, and returns the source symbols that are then determined, with
    /// their numbers, for [`Decoder::add_source`]. `add_symbol` adds the symbol of a key to a vector, or
    /// returns `None` if that symbol is no longer stored.
    pub fn restore_sources(
        &mut self,
        add_symbol: impl Fn(K, &mut FieldVector) -> Option<()>,
    ) -> Vec<(u64, FieldVector)> {
        if let Some(parity) = self.queued_parity.pop_front()
            && parity.window.start >= self.first_number
            && (1..=MAX_EQUATION_COUNT).contains(&self.count_missing(&parity.window))
            && let Some(equation) = self.build_equation(parity, add_symbol)
        {
            self.insert_equation(equation);
        }
        let solved = self.equations.extract_if(.., |_, it| it.is_solved());
        solved.map(|(number, it)| (number, it.value)).collect()
    }

    pub fn discard_all_sources(&mut self) {
        self.discard_sources(self.first_number.saturating_add(self.sources.len() as u64));
    }

    fn get_source(&self, number: u64) -> Option<K> {
        let index = usize::try_from(number.checked_sub(self.first_number)?).ok()?;
        *self.sources.get(index)?
    }

    /// Stops counting above [`MAX_EQUATION_COUNT`].
    fn count_missing(&self, window: &Range<u64>) -> usize {
        let missing = window.clone().filter(|&number| self.get_source(number).is_none());
        missing.take(MAX_EQUATION_COUNT + 1).count()
    }

    fn discard_sources(&mut self, end_number: u64) {
        let count = end_number.saturating_sub(self.first_number).min(self.sources.len() as u64);
        let keys = self.sources.drain(..count as usize).flatten();
        self.source_bytes -= keys.map(|it| it.get_symbol_bytes()).sum::<usize>();
        self.first_number = self.first_number.max(end_number);
    }

    fn build_equation(
        &self,
        parity: ParitySymbol,
        add_symbol: impl Fn(K, &mut FieldVector) -> Option<()>,
    ) -> Option<Equation> {
        let ParitySymbol { window, point_log, .. } = parity;
        let (mut coefficients, mut value) = (BTreeMap::new(), FieldVector::default());
        for number in window.clone() {
            value.multiply_elements(point_log);
            if let Some(key) = self.get_source(number) {
                add_symbol(key, &mut value)?;
                // An honest source symbol is no longer than its parity symbol.
                value.0.truncate(parity.value.0.len());
            } else {
                let log = (window.end - 1 - number) * u64::from(point_log) % u64::from(GF_MODULUS);
                coefficients.insert(number, tables::get_exp_log().exp[log as usize]);
            }
        }
        value.add_bytes(parity.value.as_bytes());
        Some(Equation { coefficients, value })
    }

    fn insert_equation(&mut self, mut equation: Equation) {
        for (&number, other) in &self.equations {
            equation.eliminate_unknown(number, other);
        }
        let Some((&number, &coefficient)) = equation.coefficients.first_key_value() else { return };
        let equation = equation.compute_multiple(GF_MODULUS - get_log(coefficient));
        self.equations.values_mut().for_each(|other| other.eliminate_unknown(number, &equation));
        self.equations.insert(number, equation);
        self.equations.retain(|_, it| it.coefficients.len() <= MAX_EQUATION_COUNT);
        let lengths = self.equations.values().map(|it| it.value.as_bytes().len());
        let max_count = MAX_EQUATION_BYTES / lengths.fold(BLOCK_BYTES, usize::max);
        while self.equations.len() > max_count.min(MAX_EQUATION_COUNT) {
            self.equations.pop_first();
        }
    }
}

impl Equation {
    fn is_solved(&self) -> bool {
        self.coefficients.len() == 1
    }

    /// In `other`, the unknown `number` has the coefficient 1.
    fn eliminate_unknown(&mut self, number: u64, other: &Self) {
        let Some(&coefficient) = self.coefficients.get(&number) else { return };
        let multiple = other.compute_multiple(get_log(coefficient));
        for (number, coefficient) in multiple.coefficients {
            *self.coefficients.entry(number).or_default() ^= coefficient;
        }
        self.coefficients.retain(|_, coefficient| *coefficient != 0);
        self.value.add_bytes(multiple.value.as_bytes());
    }

    fn compute_multiple(&self, factor_log: u16) -> Self {
        let tables::ExpLog { exp, log } = tables::get_exp_log();
        let (mut coefficients, mut value) = (self.coefficients.clone(), self.value.clone());
        coefficients.values_mut().for_each(|it| *it = tables::mul(*it, factor_log, exp, log));
        value.multiply_elements(factor_log);
        Self { coefficients, value }
    }
}

impl FieldVector {
    fn new(bytes: &[u8]) -> Self {
        if let (blocks, []) = bytes.as_chunks() {
            return Self(blocks.to_vec());
        }
        let mut vector = Self::default();
        vector.add_bytes(bytes);
        vector
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    fn multiply_elements(&mut self, factor_log: u16) {
        ENGINE.mul(&mut self.0, factor_log);
    }

    fn add_bytes(&mut self, bytes: &[u8]) {
        self.add_parts(&[bytes]);
    }

    pub fn add_parts(&mut self, parts: &[&[u8]]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        self.0.resize(self.0.len().max(length.div_ceil(BLOCK_BYTES)), [0; BLOCK_BYTES]);
        let mut sums = self.0.as_flattened_mut();
        for &part in parts {
            sums.iter_mut().zip(part).for_each(|(sum, byte)| *sum ^= byte);
            sums = &mut sums[part.len()..];
        }
    }
}

/// `element` must not be zero.
fn get_log(element: GfElement) -> u16 {
    tables::get_exp_log().log[usize::from(element)]
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The value and the number of a symbol's equal bytes.
    impl SourceKey for (u8, usize) {
        fn get_symbol_bytes(&self) -> usize {
            self.1
        }
    }

    #[test]
    fn inconsistent_symbols_keep_the_decoder_within_its_limits() {
        let (mut decoder, mut random) = (Decoder::default(), ChaCha8Rng::seed_from_u64(1));
        for number in (100..2000).chain(u64::MAX - 1000..=u64::MAX) {
            let number = number - random.random_range(0..50);
            let bytes = vec![random.random(); 60_000 >> random.random_range(0..16)];
            match random.random_range(0..5) {
                0 => {
                    _ = decoder.restore_sources(|(byte, length), sum| {
                        sum.add_bytes(&vec![byte; length]);
                        Some(())
                    })
                }
                1 | 2 => decoder.add_source(number, (bytes[0], bytes.len()), &bytes),
                _ => decoder.add_parity(
                    number - random.random_range(0..50)..number,
                    random.random(),
                    &bytes,
                ),
            }
            let equation_bytes = decoder.equations.values().map(|it| it.value.as_bytes().len());
            assert!(equation_bytes.sum::<usize>() <= MAX_EQUATION_BYTES);
            assert!(decoder.equations.len().max(decoder.queued_parity.len()) <= MAX_EQUATION_COUNT);
            assert!(
                decoder.sources.iter().flatten().map(|it| it.1).sum::<usize>() <= MAX_SOURCE_BYTES
            );
            assert!(decoder.sources.len() as u64 <= MAX_SOURCE_COUNT);
        }
    }
}
