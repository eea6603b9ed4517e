/*
 * The commit protocol of an atomic batch; see docs/batches.md. Run it with bin/check-models.
 *
 * One batch has a part in its home partition and in one other participant. A client sends it up to
 * ATTEMPT_COUNT times under one idempotency key, and the attempts may overlap. A sent message may
 * arrive at any later time and more than once. Timeouts fire at any time.
 *
 * A partition's Raft log is one atomic step per entry, except for the decision: it is proposed and
 * committed in two steps, and a leader change in between either commits or loses it.
 *
 * Each -D option named MUTATION_* removes one rule, and must violate an assertion.
 */

#define ATTEMPT_COUNT 2
#define MAX_EPOCH 3
#define MAX_LEADER_CHANGE_COUNT 2
#define HOME 0
#define OTHER 1
#define NONE 255

mtype = { UNSTARTED, PREPARING, DECIDING, ENDED, OPTIMISTIC, HELD };

byte epoch = 1;
byte releasedEpoch;       /* What any leader of the home has reported. */
byte leaderChangeCount;

/* The replicated state. */
byte intent[2] = NONE;    /* The attempt that locks the partition's key. */
bool isStale[2];          /* Whether the key has changed since its intent was checked. */
byte applyCount[2];
byte appliedEpoch[2];
bool hasCommitted[ATTEMPT_COUNT];  /* In the other participant. */
byte decision = NONE;
bool hasOutcome;

/* The memory of the home's leader. */
bool hasGrant = true;
bool isFinished;
mtype phase[ATTEMPT_COUNT] = UNSTARTED;

/* The network. */
bool isPrepareSent[ATTEMPT_COUNT];
bool isVoteSent[ATTEMPT_COUNT];
bool isCommitSent[ATTEMPT_COUNT];
bool isAbortSent[ATTEMPT_COUNT];

bool isRefused;           /* Whether the client has received a permanent error. */

/* One multi-get of both keys. Each key takes four steps. */
mtype readMode;
byte readStep[2];
byte readValue[2];
byte awaitedIntent[2] = NONE;
bool isHeld[2];

#define IS_RUNNING(a) (phase[a] == PREPARING || phase[a] == DECIDING)
#define IS_WHOLE (applyCount[HOME] == applyCount[OTHER])
#define BOTH_REACHED(step) (readStep[HOME] >= step && readStep[OTHER] >= step)

#ifdef MUTATION_NO_EPOCH_HOLD
#define HOLDS_EPOCH false
#else
#define HOLDS_EPOCH (IS_RUNNING(0) || IS_RUNNING(1))
#endif

#ifdef MUTATION_SUCCESSOR_RELEASES
#define AWAITS_COMMITS (decision != NONE && !isFinished && leaderChangeCount == 0)
#else
#define AWAITS_COMMITS (decision != NONE && !isFinished)
#endif

#ifdef MUTATION_START_WITHOUT_GRANT
#define MAY_START true
#else
#define MAY_START hasGrant
#endif

#ifdef MUTATION_ABORT_RUNNING_ATTEMPT
#define MAY_ABORT(a) (decision != a)
#elif defined(MUTATION_ABORT_ON_TIMEOUT)
#define MAY_ABORT(a) (!IS_RUNNING(a))
#else
#define MAY_ABORT(a) (decision != a && !IS_RUNNING(a))
#endif

#ifdef MUTATION_REPEATED_PREPARE
#define MAY_PREPARE(a) true
#else
#define MAY_PREPARE(a) (!hasCommitted[a])
#endif

#ifdef MUTATION_WRITE_IGNORES_LOCK
#define MAY_WRITE(p) true
#else
#define MAY_WRITE(p) (intent[p] == NONE)
#endif

#ifdef MUTATION_READ_IGNORES_LOCK
#define IS_UNLOCKED(p) true
#else
#define IS_UNLOCKED(p) (awaitedIntent[p] == NONE)
#endif

#ifdef MUTATION_HOLD_IGNORES_LOCK
#define IS_HOLD_READY(p) true
#else
#define IS_HOLD_READY(p) IS_UNLOCKED(p)
#endif

#ifdef MUTATION_VOTE_IGNORES_HOLD
#define MAY_VOTE true
#else
#define MAY_VOTE (!isHeld[OTHER])
#endif

#ifdef MUTATION_NO_OUTCOME
#define IS_DUPLICATE false
#else
#define IS_DUPLICATE hasOutcome
#endif

inline unlockKey(p) {
  intent[p] = NONE;
  isStale[p] = false;
  awaitedIntent[p] = NONE
}

inline commitPart(p) {
  assert(!isStale[p]);
  assert(applyCount[p] == 0);
  assert(!isRefused);
  assert(applyCount[1 - p] == 0 || appliedEpoch[1 - p] == epoch);
  applyCount[p]++;
  appliedEpoch[p] = epoch;
  unlockKey(p)
}

inline abortAttempt(a) {
  phase[a] = ENDED;
  isAbortSent[a] = true
}

/* The home's intent is the decision. */
inline applyDecision(a) {
  intent[HOME] = a;
  decision = a;
  isFinished = false;
  hasOutcome = true
}

#define MAY_DECIDE (!IS_DUPLICATE && intent[HOME] == NONE && decision == NONE)

inline settleProposal(a) {
  if
  :: phase[a] == DECIDING && MAY_DECIDE -> applyDecision(a)
  :: true
  fi;
  if
  :: IS_RUNNING(a) -> phase[a] = ENDED
  :: else
  fi
}

#define ATTEMPT_STEPS(a) \
  :: d_step { phase[a] == UNSTARTED && (a == 0 || phase[0] != UNSTARTED) && MAY_START -> \
       phase[a] = PREPARING; isPrepareSent[a] = true } \
  :: d_step { isPrepareSent[a] && intent[OTHER] == NONE && MAY_PREPARE(a) \
       && duplicateCount < 3 -> \
       duplicateCount++; intent[OTHER] = a; isVoteSent[a] = isVoteSent[a] || MAY_VOTE } \
  :: d_step { phase[a] == PREPARING -> abortAttempt(a) } \
  :: d_step { phase[a] == PREPARING -> refuseBatch(); abortAttempt(a) } \
  :: d_step { phase[a] == PREPARING && isVoteSent[a] && !isHeld[HOME] -> phase[a] = DECIDING } \
  :: d_step { phase[a] == DECIDING -> \
       if :: MAY_DECIDE -> applyDecision(a); phase[a] = ENDED :: else -> abortAttempt(a) fi } \
  :: d_step { decision == a && !isCommitSent[a] -> isCommitSent[a] = true } \
  :: d_step { isCommitSent[a] && intent[HOME] == a -> commitPart(HOME) } \
  :: d_step { isCommitSent[a] && intent[OTHER] == a -> commitPart(OTHER); hasCommitted[a] = true } \
  :: d_step { decision == a && !isFinished && intent[HOME] != a && intent[OTHER] != a -> \
       isFinished = true; assert(applyCount[HOME] == 1 && applyCount[OTHER] == 1) } \
  :: d_step { decision == a && isFinished -> decision = NONE; isFinished = false } \
  :: d_step { intent[OTHER] == a && !isAbortSent[a] && MAY_ABORT(a) -> isAbortSent[a] = true } \
  :: d_step { isAbortSent[a] && intent[OTHER] == a -> unlockKey(OTHER) }

/* A failed check becomes final in the home's log, unless an earlier attempt has an outcome. */
inline refuseBatch() {
#ifdef MUTATION_UNLOGGED_REFUSAL
  isRefused = isRefused || !hasOutcome
#else
  isRefused = isRefused || !hasOutcome;
  hasOutcome = true
#endif
}

/* A barrier finds the intent for which the following step waits. */
inline passBarrier(p) {
  awaitedIntent[p] = intent[p];
  readStep[p]++
}

/* An optimistic read has a second round, which finds any change. A held read has a first one. */
#define READ_STEPS(p) \
  :: d_step { readStep[p] == 0 -> isHeld[p] = (readMode == HELD); passBarrier(p) } \
  :: d_step { readStep[p] == 1 && readMode == OPTIMISTIC && IS_UNLOCKED(p) -> \
       readValue[p] = applyCount[p]; readStep[p]++ } \
  :: d_step { readStep[p] == 1 && readMode == HELD && IS_HOLD_READY(p) -> readStep[p]++ } \
  :: d_step { readStep[p] == 2 && BOTH_REACHED(2) -> passBarrier(p) } \
  :: d_step { readStep[p] == 3 && IS_UNLOCKED(p) \
       && (readMode == HELD || readValue[p] == applyCount[p]) -> \
       readValue[p] = applyCount[p]; isHeld[p] = false; readStep[p]++; \
       assert(!BOTH_REACHED(4) || readValue[HOME] == readValue[OTHER]) }

#define WRITE_STEP(p) \
  :: d_step { MAY_WRITE(p) && intent[p] != NONE && !isStale[p] -> isStale[p] = true }

active proctype site() {
  byte duplicateCount;
  if
  :: readMode = OPTIMISTIC
  :: readMode = HELD
  fi;
  do
  ATTEMPT_STEPS(0)
  ATTEMPT_STEPS(1)
  READ_STEPS(HOME)
  READ_STEPS(OTHER)
  WRITE_STEP(HOME)
  WRITE_STEP(OTHER)
  /* The shard's timer ends the grant. */
  :: d_step { hasGrant -> hasGrant = false }
  :: d_step { !hasGrant && releasedEpoch < epoch && !HOLDS_EPOCH && !AWAITS_COMMITS ->
       releasedEpoch = epoch }
  /* The end of an epoch is a cut for other sites and for pins. Its admission ignores locks. */
  :: d_step { releasedEpoch == epoch && epoch < MAX_EPOCH ->
       assert(IS_WHOLE);
       epoch++;
       hasGrant = true;
       isStale[HOME] = intent[HOME] != NONE;
       isStale[OTHER] = intent[OTHER] != NONE }
  :: atomic { leaderChangeCount < MAX_LEADER_CHANGE_COUNT ->
       leaderChangeCount++;
       settleProposal(0);
       settleProposal(1);
       hasGrant = false;
       isFinished = false }
  :: timeout -> break
  od;
  /* Nothing more can happen, so every lock has ended and the epochs have gone on. */
  assert(intent[HOME] == NONE && intent[OTHER] == NONE && decision == NONE);
  assert(IS_WHOLE && epoch == MAX_EPOCH)
}
