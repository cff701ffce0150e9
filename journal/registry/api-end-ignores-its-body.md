# `POST …/end` ignores its body

**Found by** a model tester of the room API, by reading.

**Symptom.** A request with `{"seat": 1}`, or with 20 KB, was carried out, although the manual makes an unknown field and a body over 16 KiB errors. A backend that mistook the endpoint for a kick would end the whole match.

**Cause.** It was the only POST handler that did not call `decode_body`.

**Fix.** It decodes an object without fields.

**Cost.** A backend that sends fields there now gets 400. The changelog says so.

**Test.** `invalid_requests_are_refused_with_their_cause`, which failed without the fix.
