//! Authenticates each request, checks its key's scopes, and logs those that may change something.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{FromRequest, MatchedPath, Path, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, RequestExt};
use framelog_protocol::{HttpGrant, VerdictSource};

use super::error::HttpError;
use super::namespaces::KeyNamespace;
use super::request::convert_body_rejection;
use super::rooms::parse_room_id;
use super::supervision::VERDICT_ROUTE;
use super::{ApiState, MAX_BODY_BYTES};
use crate::api_keys::{ApiKey, Scope};
use crate::credentials::Credentials;

const MAX_LOGGED_BODY_BYTES: usize = 256;

fn find_bearer_secret(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, secret) = headers.get(header::AUTHORIZATION)?.as_bytes().split_at_checked(7)?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| secret.trim_ascii())
}

/// Returns whether `request` has the referee token of the room in its path.
async fn has_referee_token(credentials: &Credentials, request: &mut Request) -> bool {
    let room_id = parse_room_id(request.extract_parts().await).ok();
    (room_id.zip(find_bearer_secret(request.headers())))
        .is_some_and(|(room_id, token)| credentials.key_ring.verify_http_token(room_id, HttpGrant::Referee, token))
}

pub(super) fn find_api_key<'a>(credentials: &'a Credentials, headers: &HeaderMap) -> Result<&'a ApiKey, HttpError> {
    find_bearer_secret(headers)
        .and_then(|secret| credentials.api_keys.iter().find(|key| key.has_secret(secret)))
        .ok_or_else(|| {
            let message = "the Authorization header must be `Bearer` followed by the server's API key";
            HttpError::new(StatusCode::UNAUTHORIZED, "unauthorized", message)
        })
}

pub(super) fn check_scope(key: &ApiKey, scope: Scope) -> Result<(), HttpError> {
    let build_error = || {
        let message = format!("the key {} lacks the scope {}", key.name, scope.get_name());
        HttpError::new(StatusCode::FORBIDDEN, "forbidden", message)
    };
    key.has_scope(scope).then_some(()).ok_or_else(build_error)
}

pub(super) async fn authorize_request(
    State(state): State<Arc<ApiState>>,
    Extension(address): Extension<SocketAddr>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Response {
    let credentials = state.credentials.get_current();
    let is_referee = route.as_str() == VERDICT_ROUTE && has_referee_token(&credentials, &mut request).await;
    request.extensions_mut().insert(if is_referee { VerdictSource::Referee } else { VerdictSource::Backend });
    let referee_key = is_referee.then(ApiKey::create_for_referee);
    let response = match referee_key.as_ref().map_or_else(|| find_api_key(&credentials, request.headers()), Ok) {
        Ok(key) => run_request(&state, key, address, route.as_str(), request, next).await,
        Err(error) => error.into_response(),
    };
    state.metrics.count_response(response.status().as_u16());
    response
}

/// It is logged when it is dropped, because a request may take effect although its caller has disconnected.
struct AuditLine<'a> {
    key: &'a ApiKey,
    address: SocketAddr,
    path: String,
    body: Option<String>,
    status: Option<u16>,
    location: Option<String>,
}

impl Drop for AuditLine<'_> {
    fn drop(&mut self) {
        let Self { key, address, path, body, status, location } = self;
        tracing::info!(key = key.name, caller = %address, path, body, status, location, "audit");
    }
}

async fn run_request(
    state: &ApiState,
    key: &ApiKey,
    address: SocketAddr,
    route: &str,
    mut request: Request,
    next: Next,
) -> Response {
    let is_post = request.method() == Method::POST;
    let (scope, path) = (Scope::from_route(is_post, route), request.uri().path().to_owned());
    let mut audit_line = (is_post && scope != Scope::Read).then(|| AuditLine {
        key,
        address,
        path,
        body: None,
        status: None,
        location: None,
    });
    let response = async {
        check_scope(key, scope)?;
        let namespace = KeyNamespace(key.namespace.clone());
        if namespace.0.is_some() && route.contains("{room_id}") {
            // The room is the first parameter of each such route.
            let parameters = request.extract_parts::<Path<Vec<String>>>().await;
            namespace.check_room(state, parameters.map(|Path(mut values)| Path(values.swap_remove(0)))).await?;
        }
        request.extensions_mut().insert(namespace);
        // The bodies of creations and commands are the game's data.
        if let Some(line) = audit_line.as_mut().filter(|_| scope != Scope::Create && !route.ends_with("/commands")) {
            let (parts, body) = request.into_parts();
            let body = Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await;
            let body = body.map_err(|rejection| convert_body_rejection(rejection, MAX_BODY_BYTES))?;
            line.body = Some(String::from_utf8_lossy(&body[..body.len().min(MAX_LOGGED_BODY_BYTES)]).into_owned());
            request = Request::from_parts(parts, body.into());
        }
        Ok::<_, HttpError>(next.run(request).await)
    };
    let response = response.await.into_response();
    if let Some(line) = &mut audit_line {
        line.status = Some(response.status().as_u16());
        line.location = response.headers().get(header::LOCATION).and_then(|value| Some(value.to_str().ok()?.into()));
    }
    response
}
