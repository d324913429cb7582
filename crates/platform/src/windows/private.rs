//! Files and folders whose access list names only this user, the system and the administrators.

use std::ffi::{OsStr, c_void};
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{GENERIC_WRITE, INVALID_HANDLE_VALUE, LocalFree};
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetTokenInformation, PROTECTED_DACL_SECURITY_INFORMATION, SECURITY_ATTRIBUTES,
    SECURITY_MAX_SID_SIZE, SetFileSecurityW, TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    CREATE_NEW, CreateDirectoryW, CreateFileW, FILE_ATTRIBUTE_NORMAL, FILE_FLAG_OPEN_REPARSE_POINT, FILE_SHARE_DELETE,
    FILE_SHARE_READ, FILE_SHARE_WRITE,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::files::check;

/// A new file inherits the access list of its private folder.
pub fn private_file_options() -> OpenOptions {
    OpenOptions::new()
}

pub fn create_private_file(path: &Path) -> io::Result<File> {
    let descriptor = private_descriptor()?;
    let sharing = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;
    let flags = FILE_ATTRIBUTE_NORMAL | FILE_FLAG_OPEN_REPARSE_POINT;
    // SAFETY: the name ends with a zero, the descriptor outlives the call, and nothing else owns the new handle.
    unsafe {
        let security = attributes(&descriptor);
        match CreateFileW(wide(path)?.as_ptr(), GENERIC_WRITE, sharing, &security, CREATE_NEW, flags, null_mut()) {
            INVALID_HANDLE_VALUE => Err(io::Error::last_os_error()),
            handle => Ok(File::from_raw_handle(handle)),
        }
    }
}

/// Access follows a list, and an elevated command runs as the same user, so there is nothing to do.
pub fn give_to_owner_of(_: &File, _: &Path) {}

pub fn create_private_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(crate::parent_folder(path))?;
    let descriptor = private_descriptor()?;
    // SAFETY: the name ends with a zero, and the descriptor outlives the call.
    match check(unsafe { CreateDirectoryW(wide(path)?.as_ptr(), &attributes(&descriptor)) }) {
        Err(_) if path.is_dir() => Ok(()),
        created => created,
    }
}

/// Windows lets a user open a file by name in a folder that is closed to them. So a folder's files are closed too.
pub fn make_private(path: &Path) -> io::Result<()> {
    let descriptor = private_descriptor()?;
    let parts = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
    // SAFETY: the name ends with a zero, and the descriptor outlives the call.
    let close = |path: &Path| check(unsafe { SetFileSecurityW(wide(path)?.as_ptr(), parts, descriptor.0) });
    close(path)?;
    if path.is_dir() {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                close(&entry.path())?;
            }
        }
    }
    Ok(())
}

/// Memory that a system call has allocated for its caller.
struct LocalMemory(*mut c_void);

impl Drop for LocalMemory {
    fn drop(&mut self) {
        // SAFETY: the pointer came from a call that asks for `LocalFree`, and is freed once.
        unsafe { LocalFree(self.0) };
    }
}

/// Full access for the three trustees, which a folder hands down (`OICI`), and nothing from the parent (`P`).
fn private_descriptor() -> io::Result<LocalMemory> {
    let text = wide(format!("D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;OICI;FA;;;{})", user_sid()?))?;
    let mut descriptor = null_mut();
    // SAFETY: the text ends with a zero, and the size may be left out.
    check(unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor,
            null_mut(),
        )
    })?;
    Ok(LocalMemory(descriptor))
}

/// The security identifier of this process's user, as in `S-1-5-21-...`.
fn user_sid() -> io::Result<String> {
    #[repr(C)]
    struct UserAndSid(TOKEN_USER, [u8; SECURITY_MAX_SID_SIZE as usize]);

    let mut user = UserAndSid(TOKEN_USER::default(), [0; _]);
    let (mut token, mut text, mut size) = (null_mut(), null_mut(), size_of::<UserAndSid>() as u32);
    // SAFETY: `user` has room for the largest answer, and each result is used only after its call has succeeded.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let token = OwnedHandle::from_raw_handle(token);
        check(GetTokenInformation(token.as_raw_handle(), TokenUser, (&raw mut user).cast(), size, &mut size))?;
        check(ConvertSidToStringSidA(user.0.User.Sid, &mut text))?;
        let text = LocalMemory(text.cast());
        Ok(std::ffi::CStr::from_ptr(text.0.cast()).to_string_lossy().into_owned())
    }
}

fn attributes(descriptor: &LocalMemory) -> SECURITY_ATTRIBUTES {
    let length = size_of::<SECURITY_ATTRIBUTES>() as u32;
    SECURITY_ATTRIBUTES { nLength: length, lpSecurityDescriptor: descriptor.0, bInheritHandle: 0 }
}

/// UTF-16, ended by a zero.
fn wide(text: impl AsRef<OsStr>) -> io::Result<Vec<u16>> {
    if text.as_ref().encode_wide().any(|unit| unit == 0) {
        return Err(io::ErrorKind::InvalidFilename.into());
    }
    Ok(text.as_ref().encode_wide().chain([0]).collect())
}
