//! Signs checkpoints of certified history.

use kiravale_types::checkpoint::Prefix;
use kiravale_types::{Position, Signature};

use super::{ReadCall, ReadError};
use crate::api::Handlers;

impl Handlers {
    /// Signs the checkpoint whose last entry is at `last_position`, once the head covers that. The
    /// root comes from that entry's proof under the certified head, as every served entry does.
    pub(in crate::api) async fn sign_checkpoint(
        &self,
        call: ReadCall,
        last_position: Position,
    ) -> Result<Signature, ReadError> {
        self.wait_for_head(last_position.next()).await?;
        let response = self.get_entry(call, last_position).await?;
        let certificate = response.build_certificate().ok_or(ReadError::Behind)?;
        let text = Prefix::new(&certificate).build_checkpoint().format_text();
        Ok(self.context.get_membership().key.sign(text.as_bytes()))
    }
}
