package org.floodline;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.content.Context;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TimeZone;

/** The `floodline` program that is packed in the app, and its data folder. Commands block until they end. */
final class Program {
    private final File executable;
    private final File temporaryFolder;
    /** Android neither backs this folder up nor moves it to a new phone, so the device's key stays on one device. */
    private final File home;

    Program(Context context) {
        executable = new File(context.getApplicationInfo().nativeLibraryDir, "libfloodline.so");
        temporaryFolder = context.getCacheDir();
        home = context.getNoBackupFilesDir();
    }

    boolean hasJoined() {
        // The program mends either copy of the key from the other.
        return new File(dataFolder(), "device.key").exists() || new File(dataFolder(), "spare.key").exists();
    }

    boolean hasPassword() {
        return passwordMarker().exists();
    }

    /** The shelter is found by broadcast if its address is empty. */
    void join(String code, String name, String shelterAddress) throws IOException, InterruptedException {
        if (shelterAddress.isEmpty()) {
            run("", "join", "--name=" + name, "--", code);
        } else {
            run("", "join", "--name=" + name, "--at=" + resolve(shelterAddress), "--", code);
        }
    }

    /** The node must be running. */
    void setPassword(String name, String password) throws IOException, InterruptedException {
        run(password + "\n", "staff", "--role=admin", "--", name);
        passwordMarker().createNewFile();
    }

    Process start(String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(executable.getPath());
        command.addAll(Arrays.asList(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("FLOODLINE_DATA", dataFolder().getPath());
        builder.environment().put("FLOODLINE_KEYSTORE_KEY", PhoneKey.secret());
        builder.environment().put("HOME", home.getPath());
        builder.environment().put("TMPDIR", temporaryFolder.getPath());
        builder.environment().put("TZ", tzValue(TimeZone.getDefault()));
        return builder.start();
    }

    /**
     * Replaces the host name in `HOST:PORT` with its address. The program cannot look names up, because its C library
     * reads /etc/resolv.conf, which Android lacks. Text of any other form is left for the program to read or refuse.
     */
    static String resolve(String hostAndPort) throws UnknownHostException {
        String[] parts = hostAndPort.split(":", -1);
        if (parts.length != 2 || parts[0].isEmpty()) {
            return hostAndPort;
        }
        InetAddress address = InetAddress.getByName(parts[0]);
        String host = address.getHostAddress();
        return (address instanceof Inet6Address ? "[" + host + "]" : host) + ":" + parts[1];
    }

    /** Java counts a fixed offset eastwards, and `TZ` westwards: `GMT+05:30` becomes `<+0530>-05:30`. */
    static String tzValue(TimeZone zone) {
        String id = zone.getID();
        if (!id.matches("GMT[+-]\\d\\d:\\d\\d")) {
            return id;
        }
        String offset = id.substring("GMT".length());
        return "<" + offset.replace(":", "") + ">" + (offset.startsWith("+") ? "-" : "+") + offset.substring(1);
    }

    static BufferedReader outputOf(Process process) {
        return new BufferedReader(new InputStreamReader(process.getInputStream(), UTF_8));
    }

    /** If the command fails, the exception has the first line of its message. */
    private void run(String input, String... arguments) throws IOException, InterruptedException {
        Process process = start(arguments);
        try (BufferedReader output = outputOf(process)) {
            try (OutputStream stream = process.getOutputStream()) {
                stream.write(input.getBytes(UTF_8));
            }
            // These commands print only a few lines, which fit in the pipe.
            int status = process.waitFor();
            if (status != 0) {
                String line = output.readLine();
                throw new IOException(line == null ? "exit status " + status : line.replaceFirst("^error: ", ""));
            }
        } finally {
            process.destroy();
        }
    }

    private File dataFolder() {
        return new File(home, "device");
    }

    private File passwordMarker() {
        return new File(home, "has-password");
    }
}
