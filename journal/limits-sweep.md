# One budget for large operations, and a sweep of their sizes

`interlock-limits-bench` runs the engines in the simulator, and lets each step last as long as its CPU time. It found the steps of [NODE-50](bugs/node-50-large-resource-steps.md) and [API-63](bugs/api-63-query-steps.md),
and the new bugs [NODE-160](bugs/node-160-query-after-takeover.md) and [NODE-161](bugs/node-161-backlog-of-grants.md).
