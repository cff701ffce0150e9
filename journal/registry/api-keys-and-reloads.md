# Scopes, TLS and reloads

| Question | Options | Choice |
|---|---|---|
| Where are keys kept? | In the registry, managed through the API; or in a file | A file. It works while the registry has no leader, when an operator needs a key most, and secret stores already deliver files. |
| What does an unlisted route need? | No scope; or `admin` | `admin`. A test takes the routes from the OpenAPI document, and calls each with every scope. |
| What if one of several files is invalid at a reload? | Apply the others; or nothing | Nothing, with an alert. Otherwise a server could hold a mixture that nobody has configured. |
| When is the audit line written? | With the response; or when the handler is dropped | When it is dropped. A request can take effect after its caller has disconnected, and then has no `status`. |

A reload refuses cluster secrets that share none with the old list, because it would cut the server off from all its rooms at once.
