package io.curie.cli.bench;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Assigns the stacks of a profile to the stages of the data path: by their thread if a rule names
 * it, and otherwise by their innermost frame that matches a rule.
 */
final class Stages {
  /** {@code pattern} matches the start of {@code [thread]} or of {@code Class.method}. */
  private record Rule(String stage, Pattern pattern) {
    Rule(String stage, String... alternatives) {
      this(stage, Pattern.compile(String.join("|", alternatives)));
    }
  }

  private static final List<Rule> THREAD_RULES =
      List.of(
          new Rule("jit", "\\[C[12] Compiler"),
          new Rule("gc", "\\[(GC Thread|G1 |VM Thread)"),
          new Rule("compaction", "\\[(rocksdb:low|curie-compact)"),
          new Rule("checkpoint", "\\[(rocksdb:high|curie-checkp)"),
          new Rule("log_thread", "\\[curie-wal"),
          new Rule("readers", "\\[curie-(reader|scanner)"),
          new Rule("audit", "\\[.*audit"));

  private static final List<Rule> FRAME_RULES =
      List.of(
          new Rule(
              "checkpoint",
              "GroupHost.checkpoint",
              "GroupReplica.saveState",
              "PartitionState.save"),
          new Rule("metrics", "MetricsScraper"),
          new Rule("term_filter", "TermFilter"),
          new Rule("postings", "IndexStore.apply", "PostingTree.apply"),
          new Rule("terms", "PostingChanges.compute"),
          new Rule(
              "lists",
              "FloorPruner",
              "RecordList",
              "DerivedData",
              "ChangeFeed\\.",
              "ChangeIndex",
              "IdempotencyTable"),
          new Rule("record_get", "RecordRows.get"),
          new Rule("record_put", "RecordRows.(tryAppend|replace)"),
          new Rule("merge", "CrdtRecord.applyAll"),
          new Rule("evaluate", "Command.fromBytes", "WriteEvaluator"),
          new Rule("staging", "DeltaLog.(stage|append|truncate)", "AdmittedDeltas.admit"),
          new Rule(
              "apply",
              "AdmittedDeltas",
              "LocalWrites",
              "EntryApplier.(apply|load)Entries",
              "ChangePlanner",
              "RecordStore.apply"),
          new Rule(
              "context",
              "ContextAuthenticator",
              "CrdtRecord.getContext",
              "RecordRenderer.signVersion"),
          new Rule("render", "RecordRenderer"),
          new Rule(
              "query",
              "Index(Count|Page|Query|TaskRunner)",
              "SiteCounter",
              "Query(Executor|Service)",
              "PageRead",
              "MovedKeys",
              "Bundle"),
          new Rule("audit", "Audit"),
          new Rule(
              "client_codec",
              "Frames\\.",
              "BinaryConnection.(writeResponses|decodeFrames)",
              "Json(Requests|Responses|Values)",
              "HttpConnection"),
          new Rule("gateway", "Gateway", "BinaryConnection.(serveDecoded|respond)"),
          new Rule(
              "routing",
              "Request(Router|Dispatcher|Gateway)",
              "Call(Client|Server)",
              "Scatter",
              "LeaderWrite",
              "(Write|Get)Service",
              "RequestContext",
              "RecordExecutor",
              "ReplicaServer"),
          new Rule(
              "barriers",
              "Read(Gate|Barriers|Rounds|Batcher)",
              "SharedRounds",
              "StatusExchange",
              "Register(Client|Server)",
              "ReplicaMonitor"),
          new Rule("log", "ShardLog", "WriteAheadLog", "FileDisk"),
          new Rule("zstd", "FrameDecoder.decompress", "Zstd"),
          new Rule(
              "peer_codec",
              "MessageCodec",
              "Link.(send|writeFrame|receiveBatch)",
              "RelayNetwork",
              "FrameDecoder"),
          new Rule("epochs", "ControlPlane", "Coordinator", "Epoch(Agent|Service|Tracker)"),
          new Rule(
              "streams",
              "PartitionLeader|CatchUpLeader|ProgressReporter|CommandProposer",
              "Stream(Exchange|Sender|Receiver)",
              "PartitionReplicas",
              "StatusPacer"),
          new Rule("raft", "(Raft|GroupHost|GroupReplica|Peers|ReplicaDriver)\\."),
          new Rule("send", "Socket.(send|write)", "FileDescriptor.write"),
          new Rule("receive", "Socket.(recv|read)", "FileDescriptor.read"),
          new Rule("epoll", "Native.(epoll|timerFd|eventFd)"),
          new Rule("tls", "ReferenceCountedOpenSslEngine", "SSLEngineImpl", "SslHandler"),
          new Rule(
              "loop",
              "AbstractChannel\\$",
              "ShardLoop",
              "(Work)?Scheduler\\.",
              "SingleThreadIoEventLoop"));

  private Stages() {}

  /** Sums {@code weightsByStack}, whose keys are those of a {@link NodeProfiler.Profile}. */
  static Map<String, Long> sumByStage(Map<String, Long> weightsByStack) {
    Map<String, Optional<String>> stagesByFrame = new HashMap<>();
    Map<String, Long> weightsByStage = new TreeMap<>();
    weightsByStack.forEach(
        (stack, weight) -> {
          List<String> frames = Splitter.on(';').splitToList(stack);
          Optional<String> stage = findStage(THREAD_RULES, frames.getFirst());
          for (int index = frames.size() - 1; stage.isEmpty() && index > 0; index--) {
            stage =
                stagesByFrame.computeIfAbsent(
                    frames.get(index), frame -> findStage(FRAME_RULES, frame));
          }
          weightsByStage.merge(stage.orElse("other"), weight, Long::sum);
        });
    return weightsByStage;
  }

  private static Optional<String> findStage(List<Rule> rules, String name) {
    return rules.stream()
        .filter(rule -> rule.pattern.matcher(name).lookingAt())
        .map(Rule::stage)
        .findFirst();
  }
}
