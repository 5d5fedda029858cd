//! The members that may update a stream.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::StreamError;
use crate::MemberId;
use crate::limits::MAX_STREAM_WRITER_COUNT;

/// The writers of a stream.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum WriterSet {
    /// The stream is closed.
    Nobody,
    /// Every member, and each may choose the next writers.
    Anyone,
    /// Each of these may close the stream, and only the first may choose other writers.
    Members(MemberList),
}

/// 1 to [`MAX_STREAM_WRITER_COUNT`] distinct members, without an allocation.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<MemberId>", try_from = "Vec<MemberId>")]
pub struct MemberList {
    count: u8,
    /// Zero from index `count`.
    ids: [MemberId; MAX_STREAM_WRITER_COUNT],
}

impl WriterSet {
    /// The longest encoding.
    pub const MAX_BYTES: usize = 5 + 2 * MAX_STREAM_WRITER_COUNT;

    /// Returns the set of `member` alone.
    pub fn new_single(member: MemberId) -> Self {
        Self::Members(MemberList::new(&[member]).expect("one member is a valid list"))
    }

    /// Returns whether `member` is a writer.
    pub fn contains(&self, member: MemberId) -> bool {
        match self {
            Self::Nobody => false,
            Self::Anyone => true,
            Self::Members(list) => list.as_slice().contains(&member),
        }
    }

    /// Returns whether `member` may make an update with `next_writers`.
    pub fn allows_update(&self, member: MemberId, next_writers: Option<&Self>) -> bool {
        match (self, next_writers) {
            (Self::Members(list), Some(next)) if next != self && *next != Self::Nobody => {
                list.ids[0] == member
            }
            _ => self.contains(member),
        }
    }
}

impl MemberList {
    /// Checks the number of `members`, and that they are distinct.
    pub fn new(members: &[MemberId]) -> Result<Self, StreamError> {
        let is_repeated = |(index, member)| members[..index].contains(member);
        if !(1..=MAX_STREAM_WRITER_COUNT).contains(&members.len())
            || members.iter().enumerate().any(is_repeated)
        {
            return Err(StreamError::WriterList);
        }
        let mut ids = [MemberId(0); MAX_STREAM_WRITER_COUNT];
        ids[..members.len()].copy_from_slice(members);
        Ok(Self { count: members.len() as u8, ids })
    }

    /// Returns the members in their order.
    pub fn as_slice(&self) -> &[MemberId] {
        &self.ids[..self.count.into()]
    }
}

impl std::fmt::Debug for MemberList {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.as_slice().fmt(formatter)
    }
}

impl From<MemberList> for Vec<MemberId> {
    fn from(list: MemberList) -> Self {
        list.as_slice().to_vec()
    }
}

impl TryFrom<Vec<MemberId>> for MemberList {
    type Error = StreamError;

    fn try_from(members: Vec<MemberId>) -> Result<Self, StreamError> {
        Self::new(&members)
    }
}

impl BorshSerialize for MemberList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(self.as_slice(), writer)
    }
}

impl BorshDeserialize for MemberList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut ids = [MemberId(0); MAX_STREAM_WRITER_COUNT];
        let members = ids.get_mut(..u32::deserialize_reader(reader)? as usize).unwrap_or_default();
        for member in members.iter_mut() {
            *member = MemberId::deserialize_reader(reader)?;
        }
        Self::new(members).map_err(io::Error::other)
    }
}
