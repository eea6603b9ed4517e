# A revert leaves what it cannot undo exactly

## The problem

At ebdf0299, reverts had four known wrong results. Each earlier fix had added a case to the planner, and several had caused the next bug. The aim was to refuse where the result is not proven, and to delete cases instead.
A plan is logged with its result, so the planner can change without a new format.

## Counters of two jobs

7,000 seeds of `RevertPropertyTest.ModelRun.checkTwoJobs`, with forms and resets, were compared with the model exactly. A reset is an assignment or removal.

| The history has | Equal | Different |
| --- | --- | --- |
| At most one job | 701 | 0 |
| Two jobs, and no form by a job | 625 | 0 |
| Two jobs, a job's form, and no job's reset | 2,825 | 0 |
| Two jobs, a job's form, and a job's reset | 2,847 | 2 |

A revert now leaves the counters of the last row, and lists them as `kept`. That gives up many right results for two wrong ones. It was chosen because jobs rarely save forms, and because this row alone needed
fallbacks: assignments that one revert nested in another, for the case that a second job is reverted later. The planner no longer writes them. Stored ones still merge.
The property test had allowed extra numbers in such conflicts, and now requires equality unless a revert has listed the counter and changed nothing.

Leaving every counter with a reset and any form was rejected. It would delete far more code, but an import that overwrites what users had entered is the ordinary reason for a revert.

The first version also counted writes from before the job, which only a rejoin keeps among the planner's steps. So a rejoin gave another result than a heal.

## Diverged sites

Both branches of a rolled-back site use the same dots, so a third site's history entry does not tell which branch it has observed. The planner inferred that from values that both writes had removed, and
[was wrong](bugs/revert-confuses-branches-of-rollback.md) without such a value. It now refuses each record in which the job's sequences cover an edit that may be of the other branch.
That can include records which the inference got right. With a rollback or divergence in every round, and four records that jobs and users share, 5 of 8 simulated runs had such refusals. Jobs in the rolled-back site itself or after the rejoin, and records that no branch has edited, are reverted as before.
A first version trusted the writes that no rejoin had renamed. But the rejoin of a diverged site keeps that site's own dots, so the history cannot tell it from a healthy one.

An independent tester's simulation then subtracted a job's increment twice. Both branches had started a run of one counter at the same dot, and the planner lists a salvaged increment under its written name too.
So it counted one branch's increments in the other's run. That needs no coincidence, since both branches continue from the same sequence: with one increment in each, a counter of 1,501 became 1,499 instead of 1,500.
Such a record is refused too (`RolledBackRevertTest.revertLeavesACounterInWhichBothBranchesHaveUsedOneDot`).

## What a refusal cannot fix

Three bugs remain, because the site that plans cannot see their cause:

- Two sites revert two jobs at once, and the counter stays as 0.
- A form in another site is concurrent with the revert of a reset, and the conflict lacks a number.
- A retired site's rejoin brings a form whose number includes a reverted increment. The rejoin would have to list or correct that record.
