package io.curie.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The direction of dependencies between modules, and the purity of the protocol code. */
final class ArchitectureTest {
  private static final List<String> MODULES_FROM_BOTTOM =
      List.of(
          "protocol",
          "client",
          "crdt",
          "raft",
          "storage",
          "runtime",
          "records",
          "multiraft",
          "control",
          "partition",
          "shard",
          "server",
          "support",
          "bench",
          "cli");
  private static final List<String> PARTITION_PACKAGES_FROM_BOTTOM =
      List.of("stream", "catchup", "state", "epoch", "propose", "read", "heal", "leader");
  private static final String[] PROTOCOL_PACKAGES = {
    "io.curie.crdt..",
    "io.curie.raft..",
    "io.curie.runtime..",
    "io.curie.records..",
    "io.curie.multiraft..",
    "io.curie.control..",
    "io.curie.partition..",
    "io.curie.shard.."
  };
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.curie");

  @Test
  void modulesDependOnlyOnLowerOnes() {
    for (int index = 0; index < MODULES_FROM_BOTTOM.size() - 1; index++) {
      String[] higherPackages =
          MODULES_FROM_BOTTOM.stream()
              .skip(index + 1)
              .map(ArchitectureTest::getPackage)
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(getPackage(MODULES_FROM_BOTTOM.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(higherPackages)
          .check(CLASSES);
    }
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.curie.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesOfThePartitionDependOnlyOnLowerOnes() {
    for (int index = 0; index < PARTITION_PACKAGES_FROM_BOTTOM.size() - 1; index++) {
      String[] higherPackages =
          PARTITION_PACKAGES_FROM_BOTTOM.stream()
              .skip(index + 1)
              .map(name -> getPackage("partition." + name))
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(getPackage("partition." + PARTITION_PACKAGES_FROM_BOTTOM.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(higherPackages)
          .check(CLASSES);
    }
  }

  @Test
  void runningPartitionsDependOnNoRecoveryCode() {
    noClasses()
        .that()
        .resideInAPackage("io.curie.partition.*..")
        .and()
        .resideOutsideOfPackage("io.curie.partition.recovery")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.curie.partition.recovery")
        .check(CLASSES);
  }

  @Test
  void onlyReplicasApplyCommands() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "io.curie.partition", "io.curie.partition.state", "io.curie.partition.recovery")
        .should()
        .dependOnClassesThat()
        .haveSimpleName("CommandApplier")
        .check(CLASSES);
  }

  @Test
  void shardsReachNoLeaderDirectly() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.curie.partition..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.curie.partition.leader", "io.curie.partition.heal")
        .check(CLASSES);
  }

  @Test
  void protocolCodeUsesNoInputOutputOrThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(io\\.File|net\\.|nio\\.(file|channels)\\.|lang\\.Thread|security\\.SecureRandom"
                + "|util\\.concurrent\\.(?!TimeUnit)).*|(io\\.netty|org\\.rocksdb)\\..*")
        .check(CLASSES);
  }

  @Test
  void protocolCodeReadsNoClockAndNoUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callConstructor(Random.class)
        .orShould()
        .callConstructor(SplittableRandom.class)
        .check(CLASSES);
  }

  /** {@code ReplicaCall} reserves a read's memory and checks its cancellation before each step. */
  @Test
  void readsOfRecordsWaitOnlyThroughTheirCall() {
    noClasses()
        .that()
        .resideInAPackage("io.curie.shard.replica")
        .and()
        .haveNameNotMatching(".*\\.(ReplicaCall|IndexTaskRunner)(\\$.*)?")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "a method that continues in a later event",
                access ->
                    !access.getTargetOwner().getSimpleName().equals("ReplicaCall")
                        && access
                            .getName()
                            .matches(
                                "tryRead|readInBackground|scanInBackground|loadRange|computeResult|submit(Task|OffThread|UntilDone|InOrder)?|runOffThread")))
        .check(CLASSES);
  }

  private static String getPackage(String module) {
    return "io.curie." + module + "..";
  }
}
