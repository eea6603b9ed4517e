/*
 * The commit protocol of an atomic batch; see journal/atomic-batches.md. bin/check-models runs it.
 *
 * One batch has a part in its home partition and in one other participant. A client sends it up to
 * twice under one idempotency key, and the attempts may overlap. A sent message may arrive at any
 * later time and more than once. Timeouts fire at any time. A deposed leader keeps running.
 *
 * A partition's Raft log is one atomic step per entry, except for the entries that the home's leader
 * proposes to itself: a leader change between their proposal and commit either commits or loses them.
 *
 * Each -D option named MUTATION_* removes one rule, and must violate an assertion.
 */

#define MAX_EPOCH 3
#define MAX_LEADER_CHANGE_COUNT 2
#define MAX_PREPARE_COUNT 3
#define HOME 0
#define OTHER 1
#define NONE 255

/* The index of partition p and attempt a in an array of both. */
#define AT(p, a) (2 * (p) + (a))

mtype = { UNSTARTED, VOTING, ABORTING, ENDED, UNKNOWN, ABORTED, COMMITTED, OPTIMISTIC, HELD };

byte epoch = 1;
byte releasedEpoch;       /* What any leader of the home has reported. */
byte leaderChangeCount;
byte prepareCount;

/* The replicated state. */
byte intent[2] = NONE;    /* The attempt that locks the partition's key. */
bool isStale[2];          /* Whether the key has changed since its intent was checked. */
bool isRestarted[2];      /* Whether the intent has survived a restart. Only the first attempt's can. */
mtype status[4] = UNKNOWN;
byte applyCount[2];
byte appliedEpoch[2];
byte manifest = NONE;
bool hasOutcome;

/* The memory of the home's leaders. */
bool hasGrant = true;
bool isFinished;
mtype phase[2] = UNSTARTED;
bool isRunning[2];        /* Whether the present leader runs the attempt. */
bool isProposed[2];       /* Whether the home's own intent is on its way to the log. */

/* The network. */
bool isPrepareSent[2];
bool hasVoted[4];
bool hasConfirmed[4];     /* The positive replies to probes. */
bool isCommitSent[2];
bool hasRefusedCommit[2]; /* The replies of restarted intents. */
bool isAbortSent[2];

bool isRefused;           /* Whether the client has received a permanent error. */

/* One multi-get of both keys. Each key takes four steps. */
mtype readMode;
byte readStep[2];
byte readValue[2];
byte awaitedIntent[2] = NONE;
bool isHeld[2];

#define IS_WHOLE (applyCount[HOME] == applyCount[OTHER])
#define BOTH_REACHED(step) (readStep[HOME] >= step && readStep[OTHER] >= step)
#define IS_UNKNOWN(p, a) (intent[p] != a && status[AT(p, a)] == UNKNOWN)

#ifdef MUTATION_NO_EPOCH_HOLD
#define HOLDS_EPOCH false
#else
#define HOLDS_EPOCH (isProposed[0] || isProposed[1])
#endif

#ifdef MUTATION_SUCCESSOR_RELEASES
#define AWAITS_COMMITS (manifest != NONE && !isFinished && leaderChangeCount == 0)
#else
#define AWAITS_COMMITS (manifest != NONE && !isFinished)
#endif

#ifdef MUTATION_START_WITHOUT_GRANT
#define MAY_START true
#else
#define MAY_START hasGrant
#endif

#ifdef MUTATION_UNLOGGED_ABORT
#define IS_ABORT_FINAL true
#else
#define IS_ABORT_FINAL false
#endif

#ifdef MUTATION_SUCCESSOR_TIMES_OUT
#define MAY_SUCCESSOR_ABORT true
#else
#define MAY_SUCCESSOR_ABORT false
#endif

#ifdef MUTATION_PROBE_DOES_NOT_FENCE
#define FENCE UNKNOWN
#else
#define FENCE ABORTED
#endif

#ifdef MUTATION_COMMIT_IS_FORGOTTEN
#define COMMIT_STATUS UNKNOWN
#else
#define COMMIT_STATUS COMMITTED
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
#define MAY_VOTE(p) true
#else
#define MAY_VOTE(p) (!isHeld[p])
#endif

#ifdef MUTATION_PROBE_IGNORES_HOLD
#define MAY_CONFIRM(p) true
#else
#define MAY_CONFIRM(p) (!isHeld[p])
#endif

#ifdef MUTATION_NO_OUTCOME
#define IS_DUPLICATE false
#else
#define IS_DUPLICATE hasOutcome
#endif

#ifdef MUTATION_REFUSAL_OVERTAKES_ATTEMPT
#define MAY_REFUSE true
#else
#define MAY_REFUSE (manifest == NONE)
#endif

/* A restarted intent commits only after another one, which a decided commit proves. */
#ifdef MUTATION_RESTART_DOES_NOT_FENCE
#define MAY_COMMIT(p, a) true
#else
#define MAY_COMMIT(p, a) (!isRestarted[p] || status[AT(1 - p, a)] == COMMITTED)
#endif

#ifdef MUTATION_ONE_RESTART_ABORTS
#define IS_UNABLE_TO_COMMIT (hasRefusedCommit[HOME] || hasRefusedCommit[OTHER])
#else
#define IS_UNABLE_TO_COMMIT (hasRefusedCommit[HOME] && hasRefusedCommit[OTHER])
#endif

inline unlockKey(p) {
  intent[p] = NONE;
  isRestarted[p] = false;
  isStale[p] = false;
  awaitedIntent[p] = NONE
}

inline commitPart(p, a) {
  assert(!isStale[p]);
  assert(applyCount[p] == 0);
  assert(!isRefused);
  assert(applyCount[1 - p] == 0 || appliedEpoch[1 - p] == epoch);
  applyCount[p]++;
  appliedEpoch[p] = epoch;
  status[AT(p, a)] = COMMIT_STATUS;
  hasOutcome = hasOutcome || p == HOME;
  unlockKey(p)
}

inline abortPart(p, a) {
  if
  :: intent[p] == a ->
       unlockKey(p);
       manifest = (p == HOME -> NONE : manifest)
  :: else
  fi;
  status[AT(p, a)] = (status[AT(p, a)] == UNKNOWN -> ABORTED : status[AT(p, a)])
}

inline prepareHome(a) {
  isProposed[a] = false;
  if
  :: IS_UNKNOWN(HOME, a) && manifest == NONE && !IS_DUPLICATE ->
       intent[HOME] = a;
       manifest = a;
       hasVoted[AT(HOME, a)] = MAY_VOTE(HOME)
  :: else
  fi
}

inline settleProposals(a) {
  if
  :: isProposed[a] -> prepareHome(a)
  :: isProposed[a] = false
  fi;
  if
  :: isRunning[a] && phase[a] == ABORTING -> abortPart(HOME, a)
  :: true
  fi;
  isRunning[a] = false
}

#define PARTITION_STEPS(p, a) \
  :: d_step { isCommitSent[a] && intent[p] == a && MAY_COMMIT(p, a) -> commitPart(p, a) } \
  :: d_step { isAbortSent[a] && intent[p] == a -> abortPart(p, a) } \
  /* The home probes all partitions of an attempt that no longer runs. */ \
  :: d_step { intent[HOME] == a && !isRunning[a] && !hasConfirmed[AT(p, a)] && MAY_CONFIRM(p) \
       && (intent[p] == a || status[AT(p, a)] == COMMITTED) -> hasConfirmed[AT(p, a)] = true } \
  /* Either partition probes the other. That fences an attempt which it has not prepared. */ \
  :: d_step { intent[1 - p] == a && !isRunning[a] && !isAbortSent[a] \
       && (IS_UNKNOWN(p, a) || status[AT(p, a)] == ABORTED) -> \
       status[AT(p, a)] = FENCE; isAbortSent[a] = true }

#define ATTEMPT_STEPS(a) \
  PARTITION_STEPS(HOME, a) \
  PARTITION_STEPS(OTHER, a) \
  :: d_step { phase[a] == UNSTARTED && (a == 0 || phase[0] != UNSTARTED) && MAY_START -> \
       phase[a] = VOTING; isRunning[a] = true; isProposed[a] = true; isPrepareSent[a] = true } \
  :: d_step { isProposed[a] -> prepareHome(a) } \
  :: d_step { isPrepareSent[a] && intent[OTHER] == NONE && IS_UNKNOWN(OTHER, a) \
       && prepareCount < MAX_PREPARE_COUNT -> \
       prepareCount++; intent[OTHER] = a; \
       hasVoted[AT(OTHER, a)] = hasVoted[AT(OTHER, a)] || MAY_VOTE(OTHER) } \
  /* All votes commit the attempt, even in a deposed leader. No log has that decision. */ \
  :: d_step { phase[a] == VOTING && hasVoted[AT(HOME, a)] && hasVoted[AT(OTHER, a)] -> \
       phase[a] = ENDED; isRunning[a] = false; isCommitSent[a] = true } \
  /* An abort is final once the leader that started the attempt has logged it. */ \
  :: d_step { phase[a] == VOTING && isRunning[a] -> \
       phase[a] = ABORTING; isAbortSent[a] = IS_ABORT_FINAL } \
  :: d_step { phase[a] == ABORTING && isRunning[a] -> \
       abortPart(HOME, a); phase[a] = ENDED; isRunning[a] = false; isAbortSent[a] = true } \
  :: d_step { MAY_SUCCESSOR_ABORT && intent[HOME] == a && !isRunning[a] && !isAbortSent[a] -> \
       isAbortSent[a] = true } \
  :: d_step { !isCommitSent[a] && hasConfirmed[AT(HOME, a)] && hasConfirmed[AT(OTHER, a)] -> \
       isCommitSent[a] = true } \
  :: d_step { manifest == a && isCommitSent[a] && !isFinished \
       && intent[HOME] != a && intent[OTHER] != a -> \
       isFinished = true; assert(applyCount[HOME] == 1 && applyCount[OTHER] == 1) } \
  :: d_step { manifest == a && isFinished -> manifest = NONE; isFinished = false }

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
       && (readMode == HELD -> isHeld[p] : readValue[p] == applyCount[p]) -> \
       readValue[p] = applyCount[p]; isHeld[p] = false; readStep[p]++; \
       assert(!BOTH_REACHED(4) || readValue[HOME] == readValue[OTHER]) } \
  /* A hold times out, and its read then fails. */ \
  :: d_step { isHeld[p] -> isHeld[p] = false }

/* The restart shows only in the reply to a commit, so it is one step with that. */
#define RESTART_STEP(p) \
  :: d_step { isCommitSent[0] && intent[p] == 0 && !isRestarted[p] -> \
       isRestarted[p] = true; hasRefusedCommit[p] = true }

#define WRITE_STEP(p) \
  :: d_step { MAY_WRITE(p) && intent[p] != NONE && !isStale[p] -> isStale[p] = true }

active proctype site() {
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
  RESTART_STEP(HOME)
  RESTART_STEP(OTHER)
  :: d_step { IS_UNABLE_TO_COMMIT && !isAbortSent[0] -> isAbortSent[0] = true }
  /* A failed check of an aborted attempt becomes the batch's outcome in the home's log. */
  :: d_step { (isAbortSent[0] || isAbortSent[1]) && !hasOutcome && MAY_REFUSE ->
       hasOutcome = true;
       isRefused = true }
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
       settleProposals(0);
       settleProposals(1);
       hasGrant = false;
       isFinished = false }
  :: timeout -> break
  od;
  /* Nothing more can happen, so every lock has ended and the epochs have gone on. */
  assert(intent[HOME] == NONE && intent[OTHER] == NONE && manifest == NONE);
  assert(IS_WHOLE && epoch == MAX_EPOCH)
}
