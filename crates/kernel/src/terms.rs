//! B9: consecutive views form a term, which has one leader.

use std::num::NonZeroU64;

use kiravale_types::View;

/// The number of views in a term. Term 1 begins with view 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TermLength(NonZeroU64);

impl TermLength {
    /// The length that every node uses.
    pub const DEFAULT: Self = Self::new(128);

    /// Panics if `view_count` is 0.
    pub const fn new(view_count: u64) -> Self {
        Self(NonZeroU64::new(view_count).expect("`view_count` is at least 1"))
    }

    /// Returns the number of the term that contains `view`.
    pub fn get_term(self, view: View) -> u64 {
        view.0.div_ceil(self.0.get())
    }

    /// Returns the first view of the term that contains `view`.
    pub fn get_first_view(self, view: View) -> View {
        View(view.0 - view.0.saturating_sub(1) % self.0)
    }

    /// Returns the last view of the term that contains `view`.
    pub fn get_last_view(self, view: View) -> View {
        View(self.get_term(view).saturating_mul(self.0.get()))
    }
}
