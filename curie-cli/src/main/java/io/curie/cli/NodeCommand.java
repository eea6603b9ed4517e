package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Membership;
import io.curie.cli.dev.DevCluster;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Add, drain, remove and replace the nodes of a site.",
    subcommands = {
      NodeCommand.Add.class,
      NodeCommand.Replace.class,
      NodeCommand.Drain.class,
      NodeCommand.Remove.class,
      NodeCommand.OkToStop.class,
      NodeCommand.RenewCertificate.class
    })
final class NodeCommand {
  private NodeCommand() {}

  /** Registers a node, and writes its files to the directory that {@code curie init} made. */
  abstract static class NewNodeCommand extends SiteCommand {
    abstract void register(Membership membership, ClusterConfig.Node node) throws IOException;

    final void createNode(String nodeText) throws IOException {
      Path directory = target.getDirectory();
      if (directory == null || DevCluster.exists(directory)) {
        throw new IllegalArgumentException(
            "set --directory to the output of `curie init`, or use `curie dev add-node`");
      }
      ClusterFile cluster = ClusterFile.read(directory);
      int siteIndex = findTargetSite(cluster);
      String siteName = cluster.sites().get(siteIndex).name();
      // The file of a removed node lacks later sites and secrets.
      int templateId = cluster.sites().get(siteIndex).nodes().getFirst().id();
      NodeConfig template =
          NodeConfig.read(ClusterInitializer.getConfigFile(directory, siteName, templateId));
      // The operator may have moved a node's directory to its machine, or deleted it.
      Set<Integer> usedIds = cluster.sites().get(siteIndex).listUsedNodeIds();
      template
          .cluster()
          .sites()
          .get(siteIndex)
          .nodes()
          .forEach(founder -> usedIds.add(founder.id()));
      int id = 0;
      while (usedIds.contains(id)
          || Files.exists(ClusterInitializer.getConfigFile(directory, siteName, id))) {
        id++;
      }
      ClusterConfig.Node node = NodeSpecification.parse(id, nodeText);

      ClusterInitializer.NodeFile nodeFile;
      try {
        nodeFile = ClusterInitializer.addNode(directory, template, siteIndex, node);
      } finally {
        // Until the node is registered, a repetition must choose the same id.
        Files.deleteIfExists(ClusterInitializer.getConfigFile(directory, siteName, id));
      }
      register(new Membership(connect()), node);
      nodeFile.config().write(nodeFile.file());
      cluster.withNode(nodeFile.config()).write(directory);
      printResult(nodeFile.file());
      printRemark("Registered node " + id + ". Copy its directory to its machine and start it.");
    }
  }

  abstract static class ExistingNodeCommand extends SiteCommand {
    @Parameters(paramLabel = "ID", description = "The node's id in `curie status`.")
    int id;
  }

  @Command(name = "add", description = "Register a node and write its configuration.")
  static final class Add extends NewNodeCommand {
    @Parameters(paramLabel = "NODE", description = NodeSpecification.SYNTAX)
    private String nodeText;

    @Override
    void run() throws IOException {
      createNode(nodeText);
    }

    @Override
    void register(Membership membership, ClusterConfig.Node node) throws IOException {
      membership.addNode(node);
    }
  }

  @Command(name = "replace", description = "Add a node and drain another, which may be dead.")
  static final class Replace extends NewNodeCommand {
    @Parameters(index = "0", paramLabel = "OLD_ID")
    private int oldId;

    @Parameters(index = "1", paramLabel = "NODE", description = NodeSpecification.SYNTAX)
    private String nodeText;

    @Override
    void run() throws IOException {
      createNode(nodeText);
    }

    @Override
    void register(Membership membership, ClusterConfig.Node node) throws IOException {
      membership.replaceNode(oldId, node);
    }
  }

  @Command(name = "drain", description = "Start to move all replicas off a node.")
  static final class Drain extends ExistingNodeCommand {
    @Option(
        names = "--cancel",
        description = "End the drain, so that the node gets replicas again.")
    private boolean isCancelled;

    @Override
    void run() throws IOException {
      var membership = new Membership(connect());
      if (isCancelled) {
        membership.cancelDrain(id);
      } else {
        membership.drainNode(id);
      }
    }
  }

  @Command(name = "remove", description = "Drain a node, wait until it is empty, and remove it.")
  static final class Remove extends ExistingNodeCommand {
    @Override
    void run() throws IOException {
      Path directory = target.getDirectory();
      if (directory != null && DevCluster.exists(directory)) {
        throw new IllegalArgumentException("for a local cluster, use `curie dev remove-node`");
      }
      try {
        new Membership(connect()).removeNode(id);
      } catch (ApiException e) {
        // An interrupted run may have removed the node from the site only.
        if (!e.getCode().equals("not_found")
            || directory == null
            || !isListed(ClusterFile.read(directory))) {
          throw e;
        }
      }
      if (directory != null) {
        ClusterFile cluster = ClusterFile.read(directory);
        cluster.withoutNode(findTargetSite(cluster), id).write(directory);
      }
      printRemark("Removed node " + id + ". Its process can be stopped.");
    }

    private boolean isListed(ClusterFile cluster) throws IOException {
      return cluster.sites().get(findTargetSite(cluster)).nodes().stream()
          .anyMatch(node -> node.id() == id);
    }
  }

  @Command(name = "renew-certificate", description = "Write a new key and certificate for a node.")
  static final class RenewCertificate extends ExistingNodeCommand {
    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "A further name or address, such as a load balancer's. Repeatable.")
    private List<String> extraHosts = List.of();

    @Option(
        names = "--drop-earlier-hosts",
        description = "Omit the further names and addresses of the previous certificate.")
    private boolean dropsEarlierHosts;

    @Override
    void run() throws IOException {
      Path directory = target.getDirectory();
      if (directory == null) {
        throw new IllegalArgumentException("set --directory to the output of `curie init`");
      }
      ClusterFile cluster = ClusterFile.read(directory);
      String siteName = cluster.sites().get(findTargetSite(cluster)).name();
      NodeConfig.Tls files =
          ClusterInitializer.renewCertificate(
              directory, siteName, id, extraHosts, dropsEarlierHosts);
      printResult(files.certificate());
      printResult(files.privateKey());
      printRemark("Copy both files to the node's machine. It needs no restart.");
    }
  }

  @Command(name = "ok-to-stop", description = "Succeed only if the site can spare a node now.")
  static final class OkToStop extends ExistingNodeCommand {
    @Override
    void run() throws IOException {
      JsonNode result = new Membership(connect()).checkStop(id);
      printResult(result);
      if (!result.path("ok").asBoolean()) {
        throw new IOException("it is not safe to stop node " + id + " now");
      }
    }
  }
}
