package org.floodline;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.KeyProperties;
import android.util.Log;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyStore;
import java.security.ProviderException;
import javax.crypto.KeyGenerator;
import javax.crypto.Mac;

/** The secret that protects the data folder. It is made from a key that never leaves the phone's keystore. */
final class PhoneKey {
    private static final String PROVIDER = "AndroidKeyStore", ALIAS = "floodline", ALGORITHM = "HmacSHA256";

    private PhoneKey() {}

    /** Empty if the keystore fails. A new device is then unprotected, and a protected one stays locked. */
    static synchronized String secret() {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key());
            return String.format("%064x", new BigInteger(1, mac.doFinal("data folder".getBytes(UTF_8))));
        } catch (GeneralSecurityException | IOException | ProviderException error) {
            Log.i("floodline", "the keystore cannot be used: " + error);
            return "";
        }
    }

    /** It needs no screen lock, so that the node can run in a pocket. */
    private static Key key() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(PROVIDER);
        store.load(null);
        Key key = store.getKey(ALIAS, null);
        if (key != null) {
            return key;
        }
        KeyGenerator generator = KeyGenerator.getInstance(ALGORITHM, PROVIDER);
        generator.init(new KeyGenParameterSpec.Builder(ALIAS, KeyProperties.PURPOSE_SIGN).build());
        return generator.generateKey();
    }
}
