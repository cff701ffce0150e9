//! What a node does about the events of its server's driver.

use framelog_metadata::{MemberState, RequestResult, Response};

use super::{RegistryEvent, Requester};
use crate::message::Context;
use crate::state::State;

impl State {
    pub fn handle_registry_event(&mut self, context: &mut Context, event: RegistryEvent) {
        match event {
            RegistryEvent::Result { call_id, result } => {
                if let Some(requester) = context.outbox.registry.take_requester(call_id) {
                    self.handle_registry_result(context, requester, call_id, result);
                }
            }
            // The other server with this id is the member.
            RegistryEvent::Send { .. } if self.duplicate_id_guard.is_yielding() => {}
            RegistryEvent::Send { destination, datagram } => {
                self.registry_transport.send_datagram(context, &self.membership, destination, datagram)
            }
            RegistryEvent::Status(status) => {
                if let Some(cluster_id) = status.cluster_id.filter(|_| !self.membership.affiliation.has_cluster_id()) {
                    self.membership.affiliation.set_cluster_id(cluster_id);
                    self.schedule_maintenance();
                }
                context.outbox.registry.status = Some(status);
            }
            RegistryEvent::SurveyRequested(version) => context.outbox.registry.start_survey(context.now_us, version),
            RegistryEvent::MayExit => context.outbox.registry.may_exit = true,
            RegistryEvent::Members(members) => {
                // The first table precedes the first status, and is the one from the disk.
                if context.outbox.registry.status.is_none() {
                    let recent = members
                        .iter()
                        .filter(|server| matches!(server.state, MemberState::Running | MemberState::Down));
                    self.membership.expect_servers(recent.map(|server| server.server_id));
                }
                self.membership.set_left_servers(members.iter().filter(|server| server.state == MemberState::Left));
                context.outbox.registry.set_members(context.now_us, members);
            }

            RegistryEvent::SweepRequested(lineage_id) => self.start_sweep(context, lineage_id),

            RegistryEvent::ResultsExpired => self.result_checks.check_all_records(),
        }
    }

    fn handle_registry_result(
        &mut self,
        context: &mut Context,
        requester: Requester,
        call_id: u64,
        result: RequestResult,
    ) {
        match requester {
            Requester::Sweep(lineage_id) => self.handle_sweep_result(context, lineage_id, result),
            Requester::ClosedRoom(room_id) => self.closed_rooms.handle_result(room_id, result),
            Requester::UnregisteredRoom(room_id) if result == Ok(Response::RoomIdClosed) => {
                self.new_rooms.discard_room(context, room_id)
            }
            Requester::None | Requester::UnregisteredRoom(_) => {}
            Requester::ResultCheck => self.handle_check_result(context, result),
            Requester::Loss(room_id) => self.handle_loss_result(room_id, result),
            Requester::Operation(operation_id) => {
                let inputs = self.get_window_inputs(context);
                context.outbox.creation_queue.record_result(context.now_us, call_id, &result, inputs);
                if let Some((round, _)) = self.operations.get_mut(&operation_id) {
                    round.handle_registry_result(context.now_us, call_id, result);
                    self.poll_operation(context, operation_id);
                }
                self.start_queued_creations(context);
            }
        }
    }
}
