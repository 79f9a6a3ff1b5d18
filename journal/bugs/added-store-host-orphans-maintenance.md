# `cluster down` left a node that a new deployment had dropped

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A store machine was added at the front of the list, so the default maintenance machine changed. The
old process kept running, `cluster status` omitted it, and `cluster down` left it.

**Cause.** Entries of `processes.json` were forgotten once `cluster.json` no longer listed their nodes.

**Fix.** An entry stays while its process runs. `cluster status` lists it, `cluster up` warns of it, and `cluster down`
stops it.

**Test.** `test_cluster_status_and_down_cover_a_node_that_the_deployment_has_dropped` in
`tests/integration/cli/test_redeployment.py`.
