//! Builds the router and the OpenAPI document from one list of endpoints, so that neither can lack one.

use std::sync::Arc;

use axum::Router;
use axum::handler::Handler;
use axum::http::Method;
use axum::routing::{MethodFilter, on};
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Value, json};

use super::ApiState;
use crate::api::ErrorResponse;
use crate::api_keys::Scope;

const ERRORS: [(u16, &str); 9] = [
    (400, "The request is invalid."),
    (401, "The API key is missing or wrong."),
    (403, "The API key lacks the scope."),
    (404, "The room, the server or the segment does not exist, or the room's retention has ended."),
    (
        409,
        "The idempotency key was used with another body, or the state of the room or the server forbids the request.",
    ),
    (410, "The match is lost with its servers' disks, and has no result. Its partial replay remains."),
    (413, "The body is too large."),
    (429, "A rate or a quota is exceeded. Retry with the same idempotency key."),
    (503, "Retry after the seconds in `Retry-After`, here or on another server."),
];

pub(super) struct Endpoints {
    router: Router<Arc<ApiState>>,
    paths: Value,
    /// A field with a default is optional in a request, and always present in a response.
    request_schemas: SchemaGenerator,
    response_schemas: SchemaGenerator,
}

/// Adds details to the endpoint that was added last.
pub(super) struct Endpoint<'a> {
    operation: &'a mut Value,
    request_schemas: &'a mut SchemaGenerator,
    response_schemas: &'a mut SchemaGenerator,
}

fn describe_path_parameter(name: &str) -> Value {
    let schema = match name {
        "room_id" => json!({"type": "string", "pattern": "^[0-9a-fA-F]{16}$"}),
        "token" => json!({"type": "string"}),
        _ => json!({"type": "integer", "minimum": 0}),
    };
    json!({"name": name, "in": "path", "required": true, "schema": schema})
}

/// Turns the name of the function `H` into camel case.
fn build_operation_id<H>() -> String {
    let mut words = std::any::type_name::<H>().rsplit("::").next().unwrap_or_default().split('_');
    let first_word = words.next().unwrap_or_default().to_owned();
    words.fold(first_word, |id, word| id + &word[..1].to_uppercase() + &word[1..])
}

impl Endpoints {
    pub fn new() -> Self {
        let settings =
            SchemaSettings::draft2020_12().with(|settings| settings.definitions_path = "/components/schemas".into());
        Self {
            router: Router::new(),
            paths: json!({}),
            request_schemas: settings.clone().for_deserialize().into_generator(),
            response_schemas: settings.for_serialize().into_generator(),
        }
    }

    /// Wraps the endpoints that have been added so far.
    pub fn map_router(&mut self, map: impl FnOnce(Router<Arc<ApiState>>) -> Router<Arc<ApiState>>) {
        self.router = map(std::mem::take(&mut self.router));
    }

    pub fn add<H: Handler<T, Arc<ApiState>>, T: 'static>(
        &mut self,
        method: Method,
        path: &str,
        handler: H,
        summary: &str,
    ) -> Endpoint<'_> {
        let filter = MethodFilter::try_from(method.clone()).expect("the method is a standard one");
        self.map_router(|router| router.route(path, on(filter, handler)));
        let names = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        let parameters = Vec::from_iter(names.map(describe_path_parameter));
        let (is_post, needs_key, has_id) = (method == Method::POST, path.starts_with("/v1/"), !parameters.is_empty());
        let security =
            Vec::from_iter(needs_key.then(|| json!({"ApiKey": [Scope::from_route(is_post, path).get_name()]})));
        let operation = &mut self.paths[path][method.as_str().to_lowercase()];
        *operation = json!({"operationId": build_operation_id::<H>(), "summary": summary, "parameters": parameters, "security": security});
        let has_error = |status: &u16| match status {
            400 | 401 | 403 => needs_key,
            404 => has_id,
            410 => path.contains("{room_id}") && !path.ends_with("partial-replay"),
            413 => is_post,
            _ => *status == 503,
        };
        Endpoint { operation, request_schemas: &mut self.request_schemas, response_schemas: &mut self.response_schemas }
            .with_errors(ERRORS.map(|error| error.0).into_iter().filter(has_error))
    }

    /// Returns the router, and the document as JSON.
    pub fn finish(mut self) -> (Router<Arc<ApiState>>, String) {
        let content = json!({"application/json": {"schema": self.response_schemas.subschema_for::<ErrorResponse>()}});
        let responses =
            ERRORS.map(|(status, text)| (format!("Error{status}"), json!({"description": text, "content": content})));
        let mut schemas = self.response_schemas.take_definitions(true);
        schemas.extend(self.request_schemas.take_definitions(true));
        let document = json!({
            "openapi": "3.1.0",
            "info": {"title": "framelog room API", "version": "1", "description": "Every server answers for the whole cluster."},
            "paths": self.paths,
            "components": {
                "securitySchemes": {"ApiKey": {"type": "http", "scheme": "bearer"}},
                "responses": Value::from_iter(responses),
                "schemas": schemas,
            },
        });
        (self.router, format!("{document:#}\n"))
    }
}

impl Endpoint<'_> {
    fn with_parameter(self, parameter: Value) -> Self {
        self.operation["parameters"].as_array_mut().expect("every operation has parameters").push(parameter);
        self
    }

    fn with_content(self, status: u16, content: Value) -> Self {
        self.operation["responses"][status.to_string()] = json!({"description": "Success.", "content": content});
        self
    }

    pub fn with_errors(self, statuses: impl IntoIterator<Item = u16>) -> Self {
        for status in statuses {
            self.operation["responses"][status.to_string()] =
                json!({"$ref": format!("#/components/responses/Error{status}")});
        }
        self
    }

    pub fn with_idempotency_key(self) -> Self {
        let schema =
            json!({"type": "string", "minLength": 1, "maxLength": framelog_cluster::MAX_IDEMPOTENCY_KEY_BYTES});
        let description = "Requests with the same key take effect once, whichever servers get them.";
        self.with_parameter(
            json!({"name": "Idempotency-Key", "in": "header", "description": description, "schema": schema}),
        )
    }

    pub fn with_query<T: JsonSchema>(self) -> Self {
        let schema = T::json_schema(self.request_schemas).to_value();
        let fields = schema["properties"].as_object().into_iter().flatten();
        fields.fold(self, |endpoint, (name, schema)| {
            endpoint.with_parameter(json!({"name": name, "in": "query", "schema": schema}))
        })
    }

    pub fn with_body<T: JsonSchema>(self) -> Self {
        let is_required = T::json_schema(self.request_schemas).get("required").is_some();
        let content = json!({"application/json": {"schema": self.request_schemas.subschema_for::<T>()}});
        self.operation["requestBody"] = json!({"required": is_required, "content": content});
        self
    }

    pub fn with_response<T: JsonSchema>(self, status: u16) -> Self {
        let content = json!({"application/json": {"schema": self.response_schemas.subschema_for::<T>()}});
        self.with_content(status, content)
    }

    pub fn with_media_type(self, media_type: &str) -> Self {
        self.with_content(200, json!({media_type: {}}))
    }
}
