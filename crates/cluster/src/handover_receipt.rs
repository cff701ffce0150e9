//! Lets a node that has announced its handover wait until a server that stays has stored it. After a power loss, the
//! member files would otherwise list the node as failed.

use framelog_protocol::Member;
use serde::{Deserialize, Serialize};

use crate::message::{Context, Message};
use crate::state::State;
use crate::view::{Shard, mix_bits};

/// No receipt comes if every other server is draining or down.
const TIMEOUT_US: u64 = 2_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReceiptMessage {
    Request { generation: u32 },
    Receipt,
}

impl State {
    pub fn await_handover_receipt(&mut self, context: &mut Context) {
        self.receipt_deadline_us = context.now_us + TIMEOUT_US;
        self.request_handover_receipt(context);
    }

    /// Asks three random servers.
    pub fn request_handover_receipt(&self, context: &mut Context) {
        if context.now_us < self.receipt_deadline_us {
            let shard = Shard::from_idempotency_hash(u128::from(mix_bits(context.now_us)) << 64);
            let request = ReceiptMessage::Request { generation: self.membership.get_generation() };
            for member in self.membership.get_view().get_owners(shard) {
                context.send_message(&member, Message::Receipt(request.clone()));
            }
        }
    }

    pub fn handle_receipt_message(&mut self, context: &mut Context, sender: &Member, message: ReceiptMessage) {
        let ReceiptMessage::Request { generation } = message else {
            self.receipt_deadline_us = 0;
            return;
        };
        let departures = self.membership.get_departures();
        if departures.has_later_handover(sender.id.node_id, generation.saturating_sub(1))
            && self.member_file.has_stored(departures)
        {
            context.send_message(sender, Message::Receipt(ReceiptMessage::Receipt));
        } else {
            self.member_file.skip_write_delay();
        }
    }
}
