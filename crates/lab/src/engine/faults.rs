//! Devices going down, and coming back.

use rand_chacha::rand_core::RngCore;

use super::island::{Island, Slot};
use super::split::Signal;
use super::station::Due;
use crate::device::{Tampering, Trouble};
use crate::observer::{Happening, Occasion};
use crate::scenario::FaultKind;
use crate::{LabError, Time};

/// A device that stops because of its disk is started again after this long, as a service manager would do.
const RESTART: Time = Time::seconds(5);

impl Island<'_> {
    pub fn strike(&mut self, slot: Slot, kind: FaultKind, span: Time, image: u32) -> Result<(), LabError> {
        if !matches!(kind, FaultKind::Skew | FaultKind::Pause | FaultKind::Hang) && self.stations[slot].is_up() {
            // A device's counters die with it.
            self.ask_status(slot);
            self.step(slot)?;
        }
        self.show_disk(slot, Occasion::BeforeFault)?;
        self.observe(slot, Happening::Fault { kind, span });
        let station = &mut self.stations[slot];
        let tampering = match kind {
            FaultKind::Skew => {
                station.skew = span;
                return Ok(());
            }
            FaultKind::Hang => {
                station.outages += 1;
                station.hangs += 1;
                self.signal(Signal::Down);
                self.schedule(self.now + span, slot, Due::Unhang);
                return Ok(());
            }
            FaultKind::Crash | FaultKind::Power | FaultKind::Pause => None,
            FaultKind::Wipe | FaultKind::Lose => Some(Tampering::Wipe),
            FaultKind::Rollback => Some(Tampering::RestoreImage(image)),
            FaultKind::Flip => Some(Tampering::FlipBit(station.rng.next_u64())),
            FaultKind::Truncate => Some(Tampering::Truncate(station.rng.next_u64())),
        };
        self.go_down(slot);
        if kind != FaultKind::Pause {
            self.kill(slot);
        }
        if let Some(tampering) = tampering {
            self.tamper(slot, tampering)?;
        }
        match kind {
            FaultKind::Lose => self.stations[slot].tally.lost = true,
            FaultKind::Rollback => self.schedule(self.now, slot, Due::ComeBack),
            _ => self.schedule(self.now + span, slot, Due::ComeBack),
        }
        self.show_disk(slot, Occasion::AfterFault)
    }

    pub fn keep_image(&mut self, slot: Slot, image: u32) -> Result<(), LabError> {
        self.tamper(slot, Tampering::KeepImage(image))
    }

    fn tamper(&mut self, slot: Slot, tampering: Tampering) -> Result<(), LabError> {
        self.stations[slot].device.tamper(tampering).map_err(|trouble| self.breakdown(slot, trouble))
    }

    pub fn fail(&mut self, slot: Slot, trouble: Trouble) -> Result<(), LabError> {
        let Trouble::Disk(error) = trouble else { return Err(self.breakdown(slot, trouble)) };
        self.observe(slot, Happening::DiskFailed(&error));
        self.stations[slot].tally.count(format!("stopped: {error}"));
        self.stations[slot].failures += 1;
        self.go_down(slot);
        self.kill(slot);
        // One that fails again and again must not fill the run with its restarts.
        let wait = Time(RESTART.0 << (self.stations[slot].failures - 1).min(10));
        self.schedule(self.now + wait, slot, Due::ComeBack);
        Ok(())
    }

    fn go_down(&mut self, slot: Slot) {
        self.stations[slot].outages += 1;
        self.signal(Signal::Down);
        self.leave_range(slot);
    }

    fn kill(&mut self, slot: Slot) {
        let station = &mut self.stations[slot];
        if std::mem::take(&mut station.started) {
            station.device.stop();
        }
        station.silence();
        self.signal(Signal::Killed);
        self.abandon_requests(slot);
    }

    pub fn come_back(&mut self, slot: Slot) -> Result<(), LabError> {
        let (at, now) = (self.now, self.clock(slot));
        let station = &mut self.stations[slot];
        station.outages -= 1;
        if station.outages > 0 {
            return Ok(());
        }
        if !station.started {
            let mut seed = [0; 32];
            station.rng.fill_bytes(&mut seed);
            if let Err(trouble) = station.device.start(at, now, seed) {
                return self.fail(slot, trouble);
            }
            station.started = true;
            if station.failures > 0 {
                self.show_disk(slot, Occasion::AfterFault)?;
            }
        }
        self.observe(slot, Happening::Started);
        self.ask_probes_stages(slot);
        self.ask_again_for_opens(slot);
        self.signal(Signal::Up);
        self.enter_range(slot);
        Ok(())
    }

    pub fn enter_range(&mut self, slot: Slot) {
        self.rouse(slot);
        self.listen_soon();
        if self.now > Time::ZERO {
            self.spread_rumours();
        }
    }
}
