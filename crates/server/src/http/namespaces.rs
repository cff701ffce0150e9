//! Keeps a key that has a namespace to the rooms of that namespace.

use framelog_cluster::{ApiError, ApiRequest, Namespace};

use super::ApiState;
use super::archived::{RoomPart, find_room_part};
use super::error::HttpError;
use super::rooms::{RoomPath, parse_room_id};

/// The namespace of a request's key.
#[derive(Clone)]
pub(super) struct KeyNamespace(pub Option<Namespace>);

impl KeyNamespace {
    pub fn wrap_request(self, request: ApiRequest) -> ApiRequest {
        match self.0 {
            Some(namespace) => ApiRequest::InNamespace { namespace, request: Box::new(request) },
            None => request,
        }
    }

    pub fn can_access(&self, room_namespace: &str) -> bool {
        self.0.as_ref().is_none_or(|namespace| *namespace.name == *room_namespace)
    }

    /// Fails unless the room in `path` is accessible. A room's namespace never changes.
    pub async fn check_room(&self, state: &ApiState, path: RoomPath) -> Result<(), HttpError> {
        let room_id = parse_room_id(path)?;
        // No server describes a lost room, so the registry compares its namespace.
        let request = self.clone().wrap_request(ApiRequest::InspectRoom { room_id });
        let room = find_room_part(state, room_id, request, RoomPart::Room).await?;
        self.can_access(room["namespace"].as_str().unwrap_or_default())
            .then_some(())
            .ok_or(ApiError::RoomNotFound.into())
    }
}
