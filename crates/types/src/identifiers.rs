//! Counters, timestamps and identifiers.

use std::fmt;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::DecodeError;

macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident, $(#[$field_attribute:meta])* $integer:ty) => {
        $(#[$attribute])*
        #[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name($(#[$field_attribute])* pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident) => {
        define_integer!($(#[$attribute])* $name, #[serde(with = "crate::encoding::json_integer")] u64);

        impl $name {
            /// Returns the successor. It saturates, because the value may come from a peer.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }
    };
}

define_counter!(
    /// One instance of a protocol. Epoch 0 runs in BFT mode.
    Epoch
);
define_counter!(
    /// A view of a BFT epoch. Views start at 1; view 0 stands for the start of the epoch.
    View
);
define_counter!(
    /// The index of a block. The genesis header has height 0 and no entries.
    Height
);
define_counter!(
    /// The index of an entry in the ledger and of its leaf in the Merkle tree, from 0.
    Position
);
define_counter!(
    /// The number of records of a stream.
    StreamVersion
);
define_integer!(
    /// The index of a validator in one validator set.
    ValidatorIndex,
    u16
);
define_integer!(
    /// The permanent id of a member: the number of other members that were in a validator set before
    /// it. A member that is removed and added again keeps it. A new member has none until its seal.
    MemberId,
    u16
);
define_integer!(
    /// Milliseconds since the Unix epoch.
    Timestamp,
    #[serde(with = "crate::encoding::json_integer")]
    u64
);

/// A UUID that identifies a request among those of one member.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(from = "Uuid", into = "Uuid")]
pub struct RequestId(pub [u8; 16]);

impl ValidatorIndex {
    /// Returns the index as a slice index.
    pub fn as_usize(self) -> usize {
        self.0.into()
    }
}

impl MemberId {
    /// Returns the id as a slice index.
    pub fn as_usize(self) -> usize {
        self.0.into()
    }
}

impl Timestamp {
    /// Reads the system clock. The consensus core never calls this.
    pub fn read_system_clock() -> Self {
        Self(0).saturating_add(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
    }

    /// Returns the time `duration` later.
    pub fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl RequestId {
    /// Bytes 4 to 8 of a label. The last one is a reserved UUID variant.
    const LABEL_MARKER: [u8; 5] = *b"labl\xff";
    /// Bytes 9 to 11 of a link.
    const LINK_MARKER: [u8; 3] = *b"lnk";
    /// The [link hash](RequestId::get_link_hash) of every rejection, and of no record.
    pub const REJECTION_LINK_HASH: [u8; 8] = [0; 8];

    /// Returns a label with 88 bits of `bytes`. As an `after`, a label names no request (R1).
    pub fn new_label(mut bytes: [u8; 16]) -> Self {
        bytes[4..9].copy_from_slice(&Self::LABEL_MARKER);
        Self(bytes)
    }

    /// Returns whether this is a result of [`RequestId::new_label`].
    pub fn is_label(&self) -> bool {
        *self == Self::new_label(self.0)
    }

    /// Returns the *link* to the request with `request_id` and `after`: a label with 64 bits of their
    /// hash. As an `after`, it requires an entry with both values (R1).
    pub fn new_link(request_id: Self, after: Option<Self>) -> Self {
        let digest = crate::Digest::hash_value("kiravale/link/v1", &(request_id, after));
        let mut link = Self::encode_link(&digest);
        link.0[0] |= u8::from(link.get_link_hash() == Self::REJECTION_LINK_HASH);
        link
    }

    /// Returns the link to any rejection. No entry satisfies it.
    pub fn new_rejection_link() -> Self {
        Self::encode_link(&crate::Digest::ZERO)
    }

    /// Returns the *exclusion* of two or more `request_ids`, which has the form of a link. As an
    /// `after`, it requires that no entry with one of those ids has the same `after`. Only
    /// a block that release 0.3.0 has voted for can satisfy it (R2).
    pub fn new_exclusion(request_ids: &[Self]) -> Self {
        Self::encode_link(&crate::Digest::hash_value("kiravale/exclusion/v1", &request_ids))
    }

    fn encode_link(digest: &crate::Digest) -> Self {
        let mut link = Self::new_label(Self::from_digest(digest).0);
        link.0[9..12].copy_from_slice(&Self::LINK_MARKER);
        link
    }

    /// Returns whether this has the form of a result of [`RequestId::new_link`].
    pub fn is_link(&self) -> bool {
        self.is_label() && self.0[9..12] == Self::LINK_MARKER
    }

    /// Returns the bytes in which links differ.
    pub fn get_link_hash(&self) -> [u8; 8] {
        [0, 1, 2, 3, 12, 13, 14, 15].map(|index| self.0[index])
    }

    /// Generates a UUIDv7. The ids that one process generates increase (R2).
    pub fn generate() -> Self {
        Uuid::now_v7().into()
    }

    /// Returns the id that consists of the first bytes of `digest`.
    pub fn from_digest(digest: &crate::Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

impl From<Uuid> for RequestId {
    fn from(uuid: Uuid) -> Self {
        Self(uuid.into_bytes())
    }
}

impl From<RequestId> for Uuid {
    fn from(id: RequestId) -> Self {
        Self::from_bytes(id.0)
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&Uuid::from(*self), formatter)
    }
}

impl fmt::Debug for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::str::FromStr for RequestId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Uuid::parse_str(text)
            .map(Self::from)
            .map_err(|error| DecodeError(format!("request id is not a UUID: {error}")))
    }
}
