# Claims and their evidence

[The scorer](bugs/scorer-missed-wrong-answers.md) was taught to see the planner's commonest wrong answers. Each change that followed was measured against the build before it, on the same seeds:
`eval --draw N` for every fourth N from 70003 (30 vantage points), and `bugs/n-healed-black-hole.yaml` and `second-look/flap.yaml` with seeds from 70000.
