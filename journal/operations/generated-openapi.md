# The generated OpenAPI document

**Problem.** The document was 1,070 lines of handwritten JSON. A test compared five of its schemas with responses, and others had fallen behind: `NodeLoad` lacked a field, and no endpoint listed 403.

| Option | Consequence |
|---|---|
| `aide`, which reads the handlers' signatures | The handlers take raw bodies so that each error names its field, and their signatures show no types |
| `utoipa` | An attribute on each handler repeats its path, its parameters and the common errors |
| **`schemars` for the bodies, and one list that builds both the router and the paths** | Chosen. The parameters, scopes and common errors follow from the path, and the operation's id from the handler's name. |

The list names each endpoint's body and response type, and the compiler does not compare those with the handler. The types of other crates are mirrored. Deriving their schemas there would link `serde_json` into games and tests, where it makes comparisons such as `assert_eq!(ids, [])` ambiguous.
