// Starts Alluxio, and prints the seconds that each step of each round took.
// Arguments: a folder in memory, clients, files for each, their size, rounds.
// It is the first process of a namespace, so the servers end with it.

import alluxio.AlluxioURI;
import alluxio.client.file.FileInStream;
import alluxio.client.file.FileOutStream;
import alluxio.client.file.FileSystem;
import alluxio.client.file.FileSystemContext;
import alluxio.conf.Configuration;
import alluxio.conf.InstancedConfiguration;
import alluxio.conf.PropertyKey;
import alluxio.conf.Source;
import alluxio.grpc.DeletePOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

public class Driver {
  // The pattern of pattern.rs.
  static final int PIECE = 256 << 10, BLOCK = 2 << 20;
  static final byte[] PATTERN = new byte[PIECE];

  static final Map<String, String> settings = new TreeMap<>();
  static Path folder;
  static int clients, files, size, rounds, nextLabel;
  static ExecutorService threads;

  interface Action { void on(int label, byte[] buffer) throws Exception; }

  public static void main(String[] arguments) {
    try {
      folder = Path.of(arguments[0]);
      int[] numbers = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
      clients = numbers[0]; files = numbers[1]; size = numbers[2]; rounds = numbers[3];
      threads = Executors.newFixedThreadPool(clients);
      for (int word = 0; word < PIECE / 8; word++) words(PATTERN).putLong(8 * word, word * 0x9e3779b97f4a7c15L);
      startServers();
      measure("default chunks", Map.of());
      measure("large chunks", Map.of(
          "alluxio.user.local.writer.chunk.size.bytes", "2MB",
          "alluxio.user.local.reader.chunk.size.bytes", "64MB",
          "alluxio.user.streaming.reader.chunk.size.bytes", "2MB"));
      System.exit(0);
    } catch (Throwable error) {
      error.printStackTrace();
      System.exit(1);
    }
  }

  static void startServers() throws Exception {
    for (String name : List.of("journal", "under", "tier", "logs")) Files.createDirectory(folder.resolve(name));
    long memory = 2L * clients * files * size + (1 << 30);
    for (String setting : List.of(
        "home=" + folder, "work.dir=" + folder, "logs.dir=" + folder.resolve("logs"),
        "master.hostname=127.0.0.1", "worker.hostname=127.0.0.1", "user.hostname=127.0.0.1",
        "master.journal.folder=" + folder.resolve("journal"), "master.journal.type=UFS",
        "master.mount.table.root.ufs=" + folder.resolve("under"), "master.metastore=HEAP",
        "master.update.check.enabled=false", "web.ui.enabled=false",
        "master.worker.connect.wait.time=1s", "master.worker.heartbeat.interval=1s",
        "worker.block.heartbeat.interval=100ms", "worker.ramdisk.size=" + memory,
        "worker.tieredstore.level0.alias=MEM", "worker.tieredstore.level0.dirs.quota=" + memory,
        "worker.tieredstore.level0.dirs.path=" + folder.resolve("tier"),
        "security.authentication.type=NOSASL", "security.authorization.permission.enabled=false",
        "user.metrics.collection.enabled=false", "user.conf.cluster.default.enabled=false",
        "user.file.writetype.default=MUST_CACHE", "user.file.readtype.default=NO_CACHE",
        "user.block.size.bytes.default=" + size)) {
      String[] parts = setting.split("=", 2);
      settings.put("alluxio." + parts[0], parts[1]);
    }
    settings.forEach(System::setProperty);
    if (start("alluxio.cli.Format", "master").waitFor() != 0) throw new Exception("cannot format the journal");
    for (String server : List.of("alluxio.master.AlluxioMaster", "alluxio.worker.AlluxioWorker")) {
      start(server).onExit().thenRun(() -> {
        System.err.println(server + " has ended");
        Runtime.getRuntime().halt(1);
      });
    }
    FileSystemContext context = FileSystemContext.create(Configuration.global());
    for (int tries = 0; !hasWorker(context); tries++) {
      if (tries == 240) throw new Exception("no worker has joined");
      Thread.sleep(500);
    }
  }

  static boolean hasWorker(FileSystemContext context) {
    try (var master = context.acquireBlockMasterClientResource()) {
      return !master.get().getWorkerInfoList().isEmpty();
    } catch (Exception notYet) {
      return false;
    }
  }

  static Process start(String... mainAndArguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("java", "-Xmx2g", "-XX:MaxDirectMemorySize=8g",
        "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED", "--add-opens=java.base/java.nio=ALL-UNNAMED",
        "-cp", System.getProperty("java.class.path")));
    settings.forEach((key, value) -> command.add("-D" + key + "=" + value));
    command.addAll(List.of(mainAndArguments));
    return new ProcessBuilder(command).inheritIO().start();
  }

  static FileSystem client(Map<String, String> changes, boolean isLocal) {
    InstancedConfiguration configuration = Configuration.copyGlobal();
    configuration.merge(changes, Source.RUNTIME);
    configuration.set(PropertyKey.USER_SHORT_CIRCUIT_ENABLED, isLocal);
    return FileSystem.Factory.create(configuration);
  }

  static void measure(String name, Map<String, String> changes) throws Exception {
    StringJoiner timed = new StringJoiner(",");
    try (FileSystem local = client(changes, true); FileSystem remote = client(changes, false)) {
      for (int round = 0; round < rounds; round++, nextLabel += clients * files) {
        local.createDirectory(new AlluxioURI("/io"));
        timed.add("{\"Write\":" + race((label, buffer) -> write(local, label, buffer))
            + ",\"LocalRead\":" + race((label, buffer) -> read(local, label, buffer))
            + ",\"RemoteRead\":" + race((label, buffer) -> read(remote, label, buffer)) + "}");
        local.delete(new AlluxioURI("/io"), DeletePOptions.newBuilder().setRecursive(true).build());
        for (int tries = 0; tries < 600 && holdsBlocks(); tries++) Thread.sleep(50);
      }
    }
    System.out.println("timed [\"" + name + "\",[" + timed + "]]");
  }

  static boolean holdsBlocks() {
    String[] names = folder.resolve("tier/alluxioworker").toFile().list();
    return Arrays.stream(names).anyMatch(name -> name.matches("[0-9]+"));
  }

  /** The seconds until every client has done this to each of its files. */
  static double race(Action action) throws Exception {
    List<Callable<Void>> parts = new ArrayList<>();
    for (int client = 0; client < clients; client++) {
      int first = nextLabel + client * files;
      byte[] buffer = new byte[BLOCK];
      for (int at = 0; at < BLOCK; at += PIECE) System.arraycopy(PATTERN, 0, buffer, at, PIECE);
      parts.add(() -> {
        for (int label = first; label < first + files; label++) action.on(label, buffer);
        return null;
      });
    }
    long started = System.nanoTime();
    for (Future<Void> part : threads.invokeAll(parts)) part.get();
    return (System.nanoTime() - started) / 1e9;
  }

  static void write(FileSystem store, int label, byte[] block) throws Exception {
    try (FileOutStream file = store.createFile(new AlluxioURI("/io/" + label))) {
      for (int start = 0; start < size; start += BLOCK) {
        for (int at = 0; at < BLOCK; at += PIECE) words(block).putLong(at, stamp(label, start + at));
        file.write(block);
      }
    }
  }

  static void read(FileSystem store, int label, byte[] piece) throws Exception {
    try (FileInStream file = store.openFile(new AlluxioURI("/io/" + label))) {
      for (int start = 0; start < size; start += PIECE) {
        if (file.readNBytes(piece, 0, PIECE) != PIECE || words(piece).getLong(0) != stamp(label, start)
            || !Arrays.equals(piece, 8, PIECE, PATTERN, 8, PIECE)) {
          throw new Exception("file " + label + " is wrong in the piece at byte " + start);
        }
      }
    }
  }

  static long stamp(int label, int offset) { return (long) label << 32 | offset / PIECE; }

  static ByteBuffer words(byte[] bytes) { return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN); }
}
