package io.curie.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.cli.proxy.LinkId;
import io.curie.cli.proxy.LinkStatus;
import io.curie.cli.text.TextTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dev",
    description = "Run several sites on this machine, and inject faults.",
    subcommands = {
      DevUpCommand.class,
      DevCommand.Status.class,
      DevCommand.Cut.class,
      DevCommand.Heal.class,
      DevCommand.Kill.class,
      DevCommand.Restart.class,
      DevCommand.Pause.class,
      DevCommand.Resume.class,
      DevCommand.Wipe.class,
      DevCommand.AddNode.class,
      DevCommand.RemoveNode.class,
      DevCommand.AddSite.class,
      DevCommand.Down.class
    })
final class DevCommand {
  private DevCommand() {}

  static TextTable tabulateNodes(DevCluster cluster) throws IOException {
    var table = new TextTable("SITE", "NODE", "STATE", "PID", "URL");
    List<ClusterFile.Site> sites = cluster.describe().sites();
    for (int site = 0; site < sites.size(); site++) {
      for (ClusterFile.Node node : sites.get(site).nodes()) {
        String state = cluster.getNodeState(new NodeId(site, node.id())).name();
        String pid = Boolean.TRUE.equals(node.running()) ? String.valueOf(node.pid()) : "-";
        table.addRow(site, node.id(), state.toLowerCase(Locale.ROOT), pid, node.http());
      }
    }
    return table;
  }

  abstract static class NodeSelectionCommand extends DirectoryCommand {
    @Option(names = "--site", paramLabel = "N", required = true, description = "Site index.")
    int site;

    @Option(names = "--node", paramLabel = "N", description = "Node id, from 0.")
    @Nullable Integer node;

    /** Returns the given node, or all nodes of the site. */
    final List<NodeId> selectNodes() throws IOException {
      return node == null ? openCluster().listNodes(site) : List.of(new NodeId(site, node));
    }
  }

  @Command(name = "status", description = "Print the processes, and the links with their traffic.")
  static final class Status extends DirectoryCommand {
    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    void run() throws IOException {
      DevCluster cluster = openCluster();
      List<LinkStatus> links = cluster.listLinks();
      if (json) {
        ObjectNode status =
            Json.createObject().set("sites", Json.toTree(cluster.describe().sites()));
        printResult(status.set("links", Json.toTree(links)));
        return;
      }
      printResult(tabulateNodes(cluster));
      if (!links.isEmpty()) {
        var table = new TextTable("LINK", "STATE", "DELIVERED");
        for (LinkStatus link : links) {
          table.addRow(
              link.link(), link.cut() ? "cut" : "up", TextTable.formatBytes(link.deliveredBytes()));
        }
        printResult(System.lineSeparator() + table);
      }
    }
  }

  @Command(name = "cut", description = "Cut links silently, in addition to earlier cuts.")
  static final class Cut extends DirectoryCommand {
    @Parameters(
        paramLabel = "GROUP",
        description = "Groups of site indexes, as in 0,1 2,3,4. One group is cut from all others.")
    private List<String> groupTexts = new ArrayList<>();

    @Option(names = "--link", paramLabel = "FROM:TO", description = "One direction. Repeatable.")
    private List<String> linkTexts = new ArrayList<>();

    @Override
    void run() throws IOException {
      if (groupTexts.isEmpty() && linkTexts.isEmpty()) {
        throw new IllegalArgumentException("give groups of sites, as in 0,1 2,3,4, or --link 0:2");
      }
      DevCluster cluster = openCluster();
      List<List<Integer>> groups = groupTexts.stream().map(Cut::parseGroup).toList();
      List<LinkId> links =
          new ArrayList<>(LinkId.listBetween(groups, cluster.getShape().siteCount()));
      linkTexts.forEach(text -> links.add(parseLink(text)));
      cluster.cutLinks(links);
    }

    private static List<Integer> parseGroup(String text) {
      if (!text.matches("[0-9]{1,9}(,[0-9]{1,9})*")) {
        throw new IllegalArgumentException("a group must be like 0,1, but is " + text);
      }
      return Arrays.stream(text.split(",")).map(Integer::valueOf).toList();
    }

    private static LinkId parseLink(String text) {
      if (!text.matches("[0-9]{1,9}:[0-9]{1,9}")) {
        throw new IllegalArgumentException("--link must be like 0:2, but is " + text);
      }
      String[] sites = text.split(":", 2);
      return new LinkId(Integer.parseInt(sites[0]), Integer.parseInt(sites[1]));
    }
  }

  @Command(name = "heal", description = "Restore all links.")
  static final class Heal extends DirectoryCommand {
    @Override
    void run() throws IOException {
      openCluster().heal();
    }
  }

  @Command(name = "kill", description = "Send SIGKILL to a node or a whole site.")
  static final class Kill extends NodeSelectionCommand {
    @Override
    void run() throws IOException {
      openCluster().kill(selectNodes());
    }
  }

  @Command(name = "restart", description = "Start a node or a site, after killing it if it runs.")
  static final class Restart extends NodeSelectionCommand {
    @Override
    void run() throws IOException {
      openCluster().restart(selectNodes());
    }
  }

  @Command(name = "pause", description = "Send SIGSTOP to a node or a whole site.")
  static final class Pause extends NodeSelectionCommand {
    @Override
    void run() throws IOException {
      openCluster().pause(selectNodes());
    }
  }

  @Command(name = "resume", description = "Send SIGCONT to a node or a whole site.")
  static final class Resume extends NodeSelectionCommand {
    @Override
    void run() throws IOException {
      openCluster().resume(selectNodes());
    }
  }

  @Command(
      name = "wipe",
      description = "Delete the data of a node or a site; restart it if it ran.")
  static final class Wipe extends NodeSelectionCommand {
    @Override
    void run() throws IOException {
      openCluster().wipe(selectNodes());
    }
  }

  @Command(name = "add-node", description = "Start a new node and add it to a site.")
  static final class AddNode extends NodeSelectionCommand {
    @Override
    void run() throws IOException {
      DevCluster cluster = openCluster();
      NodeId id = node == null ? cluster.findUnusedNodeId(site) : new NodeId(site, node);
      cluster.addNode(id);
      printResult("Added " + id);
    }
  }

  @Command(name = "remove-node", description = "Drain and remove a node (default: the newest).")
  static final class RemoveNode extends NodeSelectionCommand {
    @Override
    void run() throws IOException {
      NodeId id = selectNodes().getLast();
      openCluster().removeNode(id);
      printResult("Removed " + id);
    }
  }

  @Command(
      name = "add-site",
      description = "Restart the nodes in turn with one more site, and start that.")
  static final class AddSite extends DirectoryCommand {
    @Override
    void run() throws IOException {
      printResult("Added site" + DevCluster.open(directory).addSite());
    }
  }

  @Command(name = "down", description = "Stop all processes and keep the data.")
  static final class Down extends DirectoryCommand {
    @Override
    void run() throws IOException {
      openCluster().stop();
    }
  }
}
