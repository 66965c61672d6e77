# A gateway's pod closes its port before its Service drops it

Found by a review of the chart. Kubernetes sends SIGTERM while it is still taking a pod out of its Service, and a gateway closes its port at once. So new connections would be refused for a moment in each upgrade.

**Fix.** The gateway's container has a `preStop` hook that sleeps for 5 s. An upgrade takes that much longer for each gateway.

Test: `test_a_gateway_listens_on_while_its_service_drops_it` checks only that the hook is rendered. Neither the bug nor the fix has been seen on a real Kubernetes cluster.
