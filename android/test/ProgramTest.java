package org.floodline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.TimeZone;

/** Checks the settings that the app translates for the program. */
public final class ProgramTest {
    public static void main(String[] arguments) throws IOException {
        expect("+0530", offsetSeenByPrograms("GMT+05:30"));
        expect("-0300", offsetSeenByPrograms("GMT-3"));
        expect("+0000", offsetSeenByPrograms("GMT"));
        expect("Asia/Kolkata", Program.tzValue(TimeZone.getTimeZone("Asia/Kolkata")));
        expect("Etc/GMT+5", Program.tzValue(TimeZone.getTimeZone("Etc/GMT+5")));

        expect("127.0.0.1:7351", Program.resolve("localhost:7351"));
        for (String unchanged : new String[] {"192.168.1.10:7351", "[fe80::1%wlan0]:7351", "no-port", ":7351"}) {
            expect(unchanged, Program.resolve(unchanged));
        }
    }

    private static String offsetSeenByPrograms(String zone) throws IOException {
        ProcessBuilder date = new ProcessBuilder("date", "+%z");
        date.environment().put("TZ", Program.tzValue(TimeZone.getTimeZone(zone)));
        return new String(date.start().getInputStream().readAllBytes(), UTF_8).trim();
    }

    private static void expect(String expected, String actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("expected " + expected + ", but got " + actual);
        }
    }
}
