# When the most read keys are the most written

## The problem

On `contended` we had 0.70 times memcached's queries per core, and a p99 of 75 ms against its 2.2.
