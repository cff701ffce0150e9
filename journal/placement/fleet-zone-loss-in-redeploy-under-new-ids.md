# A zone's death blocks keys while another is redeployed under new ids

**Found by** a model tester of the [agreed voters](../registry/agreed-voters.md).

**Symptom.** Of the zones aa, bb and cc, c drains and a dies before c's replacements have joined. The four running servers refuse keys until an id of a, or the id of c that stayed a voter, runs.

**Cause.** New ids have no vote until a majority lists them, and b alone is none.

**Not fixed.** Zones a and b cannot both go on with new servers, because a partition may have some beside each. Without the drained voter, the zone with the lower id could, and the other's survival
[would block keys even in a deploy that keeps its ids](../registry/fleet-zone-loss-in-deploy-blocks-keys.md). Starting the new servers before the drain avoids it.

**Test.** `known_issue_keys_resume_if_a_zone_dies_while_another_is_redeployed_under_new_ids`.
